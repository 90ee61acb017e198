package io.viewq.node;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.util.NetUtil;
import io.viewq.cluster.config.ClusterConfig;
import io.viewq.cluster.config.TomlFile;
import io.viewq.cluster.topology.Topology;
import io.viewq.cluster.topology.TopologyJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.bouncycastle.openssl.PEMParser;
import org.slf4j.LoggerFactory;

/**
 * The first use of each of these libraries takes some tenths of a second. Each method makes such a
 * use, to no other effect, so that a starting node can make several at once.
 */
public final class Libraries {
  record Sample(int number, List<String> words) {}

  private Libraries() {}

  public static void loadToml() {
    var _ = TomlFile.given("number = 1\nwords = ['a']", Sample.class);
  }

  /** Netty logs, so this starts the logging too. */
  public static void loadNetty() {
    var _ = LoggerFactory.getILoggerFactory();
    var _ = NetUtil.isIpV4StackPreferred();
    var _ = Epoll.isAvailable();
    var _ = ByteBufAllocator.DEFAULT.isDirectBufferPooled();
  }

  /** The JDK checks the signature of each of Bouncy Castle's jars as it loads the first class. */
  public static void loadCryptography() {
    var _ = PEMParser.class.getConstructors();
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      var _ = context.createSSLEngine();
      KeyStore.getInstance(KeyStore.getDefaultType()).load(null, null);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void loadMapCodec(ClusterConfig cluster) {
    try {
      var _ = TopologyJson.unpack(TopologyJson.pack(Topology.of(cluster)), Topology.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
