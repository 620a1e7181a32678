package dev.weir.runtime.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Issues a CA certificate and one node certificate, both with P-256 keys. The CA's private key is
 * discarded, so the CA can never vouch for anything else.
 */
final class CertificateIssuer {
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final X500Name CA_NAME = new X500Name("CN=Weir cluster CA");
  private static final X500Name NODE_NAME = new X500Name("CN=Weir node");

  /** The text of the CA file and of the node file. */
  record Issued(String caPem, String nodePem) {}

  private CertificateIssuer() {}

  static Issued issueCertificates(List<String> hostNames) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair caKeys = generator.generateKeyPair();
      KeyPair nodeKeys = generator.generateKeyPair();
      ContentSigner signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(caKeys.getPrivate());
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      byte[] caCertificate =
          createBuilder(CA_NAME, caKeys, caKeys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .build(signer)
              .getEncoded();
      byte[] nodeCertificate =
          createBuilder(NODE_NAME, nodeKeys, caKeys)
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, encodeHostNames(hostNames))
              .build(signer)
              .getEncoded();
      return new Issued(
          encodePem("CERTIFICATE", caCertificate),
          encodePem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded())
              + encodePem("CERTIFICATE", nodeCertificate));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create the cluster's certificates: " + e.getMessage(), e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name subject, KeyPair subjectKeys, KeyPair caKeys)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            CA_NAME,
            new BigInteger(120, new SecureRandom()).setBit(120),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            subjectKeys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            identifiers.createSubjectKeyIdentifier(subjectKeys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(caKeys.getPublic()));
  }

  private static GeneralNames encodeHostNames(List<String> hostNames) {
    return new GeneralNames(
        Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hostNames.stream())
            .distinct()
            .map(
                name ->
                    new GeneralName(
                        IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new));
  }

  private static String encodePem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
