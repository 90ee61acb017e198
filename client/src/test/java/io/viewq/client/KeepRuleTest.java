package io.viewq.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.viewq.protocol.wire.GetTask;
import io.viewq.protocol.wire.Request;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import proguard.Configuration;
import proguard.ConfigurationParser;
import proguard.ProGuard;

class KeepRuleTest {
  @Test
  void messagesWorkAfterTheirFieldsHaveBeenThroughAMinifier(@TempDir Path directory)
      throws Exception {
    Path minified = directory.resolve("minified.jar");
    Path rule = Path.of(getClass().getResource("/META-INF/proguard/viewq-client.pro").toURI());
    // Only fields may be renamed, so that ProGuard has no need to read the JDK's classes.
    String[] options = {
      "-injars '" + Path.of(locationOf(Request.class).toURI()) + "'",
      "-outjars '" + minified + "'",
      "-libraryjars '" + Path.of(locationOf(MessageLite.class).toURI()) + "'",
      "-keep class * { <methods>; }",
      "-dontshrink -dontoptimize -dontwarn -dontnote",
      "-include '" + rule + "'"
    };
    Configuration configuration = new Configuration();
    try (ConfigurationParser parser = new ConfigurationParser(options, new Properties())) {
      parser.parse(configuration);
    }
    new ProGuard(configuration).execute();

    byte[] encoded =
        Request.newBuilder()
            .setZone("dock")
            .setGetTask(GetTask.newBuilder().setTask("t"))
            .build()
            .toByteArray();
    URL[] classPath = {minified.toUri().toURL(), locationOf(MessageLite.class)};
    try (URLClassLoader app = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
      Class<?> type = app.loadClass(Request.class.getName());
      Object request = type.getMethod("parseFrom", byte[].class).invoke(null, encoded);
      assertThat(type.getMethod("toByteArray").invoke(request)).isEqualTo(encoded);
    }
  }

  private static URL locationOf(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
