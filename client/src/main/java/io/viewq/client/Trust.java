package io.viewq.client;

import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Makes the TLS settings for {@link ViewqClient.Builder#tls}. */
public final class Trust {
  private Trust() {}

  /**
   * Returns settings that trust these certificate authorities, and no others.
   *
   * @param pem such as the {@code ca.pem} that {@code viewq init} wrote; it is left open
   * @throws IOException if it cannot be read, or holds no certificate
   */
  public static SSLContext only(InputStream pem) throws IOException {
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
      if (authorities.size() == 0) {
        throw new IOException("it holds no certificate");
      }
      TrustManagerFactory managers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("it is not a certificate in PEM: " + e.getMessage(), e);
    }
  }
}
