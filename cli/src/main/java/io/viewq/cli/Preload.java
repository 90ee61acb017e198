package io.viewq.cli;

import io.viewq.group.replica.Replica;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;

/**
 * Loads the group protocol's classes before any is needed. Compiled code that meets a class for the
 * first time is thrown away, so a node's first failover would otherwise run in the interpreter.
 */
final class Preload {
  private static final String SUFFIX = ".class";

  private Preload() {}

  /** Does nothing unless the classes are in a jar, as they are outside the build's own tests. */
  static void groupProtocol() throws IOException {
    try {
      File source =
          new File(Replica.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (source.isFile()) {
        loadAll(source);
      }
    } catch (URISyntaxException | ClassNotFoundException e) {
      throw new IOException("the installation is damaged: " + e, e);
    }
  }

  private static void loadAll(File source) throws IOException, ClassNotFoundException {
    try (JarFile jar = new JarFile(source)) {
      for (String name : jar.stream().map(ZipEntry::getName).toList()) {
        if (name.startsWith("io/") && name.endsWith(SUFFIX)) {
          Class.forName(name.substring(0, name.length() - SUFFIX.length()).replace('/', '.'));
        }
      }
    }
  }
}
