package io.viewq.client.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a slow link one record takes seconds, and nothing of it can be decrypted until then. */
@Timeout(60)
class TlsRecordsTest implements Connection.Listener {
  private static final String PASSWORD = "secret";

  private final EventLoop loop = EventLoop.start("test");
  private final CompletableFuture<Integer> recordBytes = new CompletableFuture<>();
  private volatile boolean isAlive;

  @AfterEach
  void stopLoop() {
    loop.stop();
  }

  @Test
  void aPartOfARecordIsASignOfLifeAndProgress(@TempDir Path folder) throws Exception {
    SSLContext context = selfSigned(folder.resolve("keys.p12"));
    try (ServerSocket node = new HalfRecords()) {
      loop.execute(() -> Connection.open(loop, "127.0.0.1", node.getLocalPort(), context, this));
      try (Socket secured = context.getSocketFactory().createSocket(node.accept(), null, true)) {
        secured.getOutputStream().write(new byte[16_000]);

        assertThat(recordBytes)
            .succeedsWithin(Duration.ofSeconds(30))
            .matches(bytes -> bytes > 16_000 && bytes < 16_500);
        assertThat(isAlive).isTrue();
      }
    }
  }

  private static SSLContext selfSigned(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    List<String> command = new ArrayList<>(List.of(keytool, "-genkeypair", "-keyalg", "EC"));
    command.addAll(List.of("-dname", "CN=node", "-ext", "san=ip:127.0.0.1"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();

    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  /** Its connections send only the first half of a large record. */
  private static final class HalfRecords extends ServerSocket {
    HalfRecords() throws IOException {
      super(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    }

    @Override
    public Socket accept() throws IOException {
      Socket socket =
          new Socket() {
            @Override
            public OutputStream getOutputStream() throws IOException {
              return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                  out.write(bytes, offset, Math.min(length, 8_000));
                }
              };
            }
          };
      implAccept(socket);
      return socket;
    }
  }

  @Override
  public void onSignOfLife() {
    isAlive = true;
  }

  @Override
  public void onPartOfRecord(int bytes) {
    if (bytes > 8_000) {
      recordBytes.complete(bytes);
    }
  }

  @Override
  public void onFrame(byte[] bytes, int offset, int length) {}

  @Override
  public void onLost(String cause) {
    recordBytes.completeExceptionally(new IOException(cause));
  }

  @Override
  public void onTlsRefused(String cause) {
    onLost(cause);
  }
}
