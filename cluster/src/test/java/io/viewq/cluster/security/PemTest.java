package io.viewq.cluster.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewq.cluster.config.ConfigException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PemTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "EC, 256, PRIVATE KEY, SHA256withECDSA",
    "EC, 384, EC PRIVATE KEY, SHA256withECDSA",
    "RSA, 1024, PRIVATE KEY, SHA256withRSA",
    "RSA, 1024, RSA PRIVATE KEY, SHA256withRSA"
  })
  void aKeyIsReadInEachUsualFormat(String algorithm, int bits, String type, String signing)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bits);
    KeyPair keys = generator.generateKeyPair();
    PrivateKeyInfo info = PrivateKeyInfo.getInstance(keys.getPrivate().getEncoded());
    byte[] content =
        switch (type) {
          case "RSA PRIVATE KEY" -> info.getPrivateKey().getOctets();
          case "EC PRIVATE KEY" ->
              new ECPrivateKey(
                      bits,
                      ECPrivateKey.getInstance(info.parsePrivateKey()).getKey(),
                      info.getPrivateKeyAlgorithm().getParameters())
                  .getEncoded();
          default -> info.getEncoded();
        };

    Signature signature = Signature.getInstance(signing);
    Path file = write(type, content);
    for (PrivateKey key :
        List.of(Pem.readAnyPrivateKey(file), Pem.readPrivateKey(file, algorithm))) {
      signature.initSign(key);
      byte[] signed = signature.sign();

      signature.initVerify(keys.getPublic());
      assertThat(signature.verify(signed)).isTrue();
    }
    String other = algorithm.equals("EC") ? "RSA" : "EC";
    assertThatThrownBy(() -> Pem.readPrivateKey(file, other))
        .hasMessageContaining("holds no " + other + " private key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"PRIVATE KEY", "EC PRIVATE KEY", "RSA PRIVATE KEY", "OPENSSH PRIVATE KEY"})
  void aBlockThatHoldsNoKeyIsAMistakeInTheConfiguration(String type) throws Exception {
    for (byte[] content : new byte[][] {{}, {1, 2, 3}, {0x30, 0}}) {
      Path file = write(type, content);
      assertThatThrownBy(() -> Pem.readAnyPrivateKey(file))
          .isInstanceOfSatisfying(ConfigException.class, e -> assertThat(e.mayPass()).isFalse())
          .hasMessageContaining(file.toString());
    }
  }

  private Path write(String type, byte[] content) throws Exception {
    Path file = directory.resolve("node.key");
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(new PemObject(type, content));
    }
    return file;
  }
}
