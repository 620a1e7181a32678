package dev.weir.runtime.security;

import dev.weir.client.internal.ClusterTrustManager;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** The certificate that a process presents, and the one CA that it trusts. */
public final class TlsIdentity {
  private final PrivateKey privateKey;
  private final X509Certificate certificate;
  private final X509Certificate caCertificate;

  private TlsIdentity(
      PrivateKey privateKey, X509Certificate certificate, X509Certificate caCertificate) {
    this.privateKey = privateKey;
    this.certificate = certificate;
    this.caCertificate = caCertificate;
  }

  static TlsIdentity readIdentity(Path nodeFile, Path caFile) throws IOException {
    try {
      PKCS8EncodedKeySpec key = new PKCS8EncodedKeySpec(readPem(nodeFile, "PRIVATE KEY"));
      X509Certificate certificate = readCertificate(nodeFile);
      certificate.checkValidity();
      return new TlsIdentity(
          KeyFactory.getInstance("EC").generatePrivate(key), certificate, readCertificate(caFile));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          "The files %s and %s are not a valid TLS identity: %s"
              .formatted(nodeFile, caFile, e.getMessage()),
          e);
    }
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Returns a trust manager that accepts the cluster's certificate, at any host name. */
  public TrustManager createTrustManager() {
    return new ClusterTrustManager(caCertificate);
  }

  /**
   * Returns a context for both the HTTP server and its clients. A server must not check the
   * client's SNI name against the certificate, which need not name its host.
   */
  public SSLContext createSslContext() throws IOException {
    try {
      char[] password = new char[0];
      KeyStore keyStore = KeyStore.getInstance("JKS"); // In memory; PKCS12 would run PBKDF2.
      keyStore.load(null, password);
      keyStore.setKeyEntry("node", privateKey, password, new X509Certificate[] {certificate});
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(keyStore, password);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), new TrustManager[] {createTrustManager()}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot create a TLS context: " + e.getMessage(), e);
    }
  }

  private static X509Certificate readCertificate(Path file)
      throws IOException, GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(readPem(file, "CERTIFICATE")));
  }

  /** Bouncy Castle could do this, but verifying its signed jar would delay every process. */
  private static byte[] readPem(Path file, String type) throws IOException {
    Matcher entry =
        Pattern.compile("-----BEGIN " + type + "-----([^-]+)-----END " + type + "-----")
            .matcher(Files.readString(file));
    if (!entry.find()) {
      throw new IOException("The file " + file + " has no PEM entry of type " + type);
    }
    return Base64.getMimeDecoder().decode(entry.group(1));
  }
}
