package io.viewq.server.security;

import io.viewq.server.config.ConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** Keys and certificates as PEM text. */
final class Pem {
  private Pem() {}

  /** Returns the key in PKCS #8. */
  static String of(PrivateKey key) throws IOException {
    return write(new PemObject("PRIVATE KEY", key.getEncoded()));
  }

  static String of(PublicKey key) throws IOException {
    return write(key);
  }

  static String of(X509Certificate certificate) throws IOException {
    return write(certificate);
  }

  static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException {
    try {
      return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(read(file)));
    } catch (GeneralSecurityException e) {
      throw new ConfigException("%s holds no %s private key".formatted(file, algorithm), e);
    }
  }

  static PublicKey readPublicKey(Path file, String algorithm) throws IOException {
    try {
      return KeyFactory.getInstance(algorithm).generatePublic(new X509EncodedKeySpec(read(file)));
    } catch (GeneralSecurityException e) {
      throw new ConfigException("%s holds no %s public key".formatted(file, algorithm), e);
    }
  }

  /** Returns the file's first certificate. */
  static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(read(file)));
    } catch (GeneralSecurityException e) {
      throw new ConfigException(file + " holds no certificate", e);
    }
  }

  private static String write(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }

  private static byte[] read(Path file) throws IOException {
    try (PemReader reader = new PemReader(Files.newBufferedReader(file))) {
      PemObject first = reader.readPemObject();
      return first == null ? new byte[0] : first.getContent();
    } catch (DecoderException e) {
      throw new ConfigException(file + " is damaged", e);
    }
  }
}
