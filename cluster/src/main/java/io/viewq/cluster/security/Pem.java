package io.viewq.cluster.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.cluster.config.ConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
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
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** Keys and certificates as PEM text. */
final class Pem {
  private static final String BEGIN = "-----BEGIN ";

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
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(readAnyPrivateKey(file).getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new ConfigException("%s holds no %s private key".formatted(file, algorithm), e);
    }
  }

  static PublicKey readPublicKey(Path file, String algorithm) throws IOException {
    try {
      return KeyFactory.getInstance(algorithm).generatePublic(new X509EncodedKeySpec(read(file)));
    } catch (GeneralSecurityException e) {
      throw new ConfigException(
          "%s holds no %s public key as 'openssl pkey -pubout' writes it"
              .formatted(file, algorithm),
          e);
    }
  }

  /** Returns the file's certificates as tidy text, without any key that stood beside them. */
  static String certificatesIn(Path file) throws IOException {
    StringBuilder text = new StringBuilder();
    for (X509Certificate certificate : readCertificates(file)) {
      text.append(of(certificate));
    }
    return text.toString();
  }

  /** Returns the file's private key as tidy text, in the format that it had. */
  static String keyIn(Path file) throws IOException {
    PemObject key =
        blocksIn(file).stream()
            .filter(block -> block.getType().endsWith("PRIVATE KEY"))
            .findFirst()
            .orElseThrow(() -> new ConfigException(file + " holds no private key in PEM"));
    // The older formats say in a header that they are encrypted.
    if (key.getType().startsWith("ENCRYPTED") || !key.getHeaders().isEmpty()) {
      throw new ConfigException(
          file + " is encrypted; 'openssl pkey' writes it without a password");
    }
    return write(key);
  }

  /**
   * Returns the file's private key, in whichever format it is. Given the text, Netty would set up
   * all of Bouncy Castle's algorithms to read it, which takes half a second.
   */
  static PrivateKey readAnyPrivateKey(Path file) throws IOException {
    String text = keyIn(file);
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      Object key = parser.readObject();
      return new JcaPEMKeyConverter()
          .getPrivateKey(
              key instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : (PrivateKeyInfo) key);
    } catch (IOException e) {
      throw new ConfigException(
          "%s holds no private key that can be used: %s".formatted(file, e.getMessage()));
    }
  }

  static List<X509Certificate> readCertificates(Path file) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (PemObject block : blocksIn(file)) {
        if (block.getType().endsWith("CERTIFICATE")) {
          certificates.add(
              (X509Certificate)
                  factory.generateCertificate(new ByteArrayInputStream(block.getContent())));
        }
      }
    } catch (GeneralSecurityException _) {
      throw damaged(file);
    }
    if (certificates.isEmpty()) {
      throw new ConfigException(
          file + " holds no certificate in PEM, which begins with -----BEGIN CERTIFICATE-----");
    }
    return certificates;
  }

  private static String write(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }

  private static byte[] read(Path file) throws IOException {
    List<PemObject> blocks = blocksIn(file);
    return blocks.isEmpty() ? new byte[0] : blocks.getFirst().getContent();
  }

  private static List<PemObject> blocksIn(Path file) throws IOException {
    // The reader would pass over a block that follows a byte-order mark, or a joined file's last
    // line.
    String text = Files.readString(file, ISO_8859_1).replace(BEGIN, "\n" + BEGIN);
    List<PemObject> blocks = new ArrayList<>();
    try (PemReader reader = new PemReader(new StringReader(text))) {
      for (PemObject block = reader.readPemObject();
          block != null;
          block = reader.readPemObject()) {
        blocks.add(block);
      }
    } catch (DecoderException | IOException _) {
      throw damaged(file);
    }
    return blocks;
  }

  /** It has no cause, since the parser's IOException would be taken for a fault of the disk. */
  private static ConfigException damaged(Path file) {
    return new ConfigException(file + " is damaged or cut short; copy it again");
  }
}
