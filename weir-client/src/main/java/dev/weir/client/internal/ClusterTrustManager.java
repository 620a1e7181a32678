package dev.weir.client.internal;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Trusts a peer whose certificate the cluster's CA signed directly. It checks no host name: the CA
 * signed exactly one certificate, which all nodes share, so the signature proves membership.
 */
public final class ClusterTrustManager extends X509ExtendedTrustManager {
  private final X509Certificate caCertificate;

  /** Saves an ECDSA verification in every handshake after the first. */
  private volatile @Nullable X509Certificate verifiedCertificate;

  public ClusterTrustManager(X509Certificate caCertificate) {
    this.caCertificate = caCertificate;
  }

  private void checkChain(X509Certificate[] chain) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("The peer sent no certificate");
    }
    X509Certificate certificate = chain[0];
    certificate.checkValidity();
    if (certificate.equals(verifiedCertificate)) {
      return;
    }
    try {
      certificate.verify(caCertificate.getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new CertificateException("The peer's certificate is not from this cluster's CA", e);
    }
    verifiedCertificate = certificate;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {caCertificate};
  }
}
