package io.viewq.state.compatibility;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Release 0.4.0's classes and libraries, in a class loader that shares only {@link Machine}. */
final class FrozenRelease implements AutoCloseable {
  private static final Path JARS = Path.of("../frozen/target/lib");

  /** It uses classes that this build no longer has, so Maven cannot compile it. */
  private static final Path ADAPTER =
      Path.of("src/test/resources/compatibility/ReleasedMachine.java.txt");

  private final URLClassLoader loader;

  /** Takes an empty directory for the adapter's classes. */
  FrozenRelease(Path classes) throws IOException {
    List<Path> path = new ArrayList<>(List.of(classes));
    try (Stream<Path> files = Files.list(JARS)) {
      files.filter(it -> it.toString().endsWith(".jar")).forEach(path::add);
    }
    String classPath =
        Stream.concat(path.stream().map(Path::toString), Stream.of("target/test-classes"))
            .collect(joining(File.pathSeparator));
    Path source = Files.copy(ADAPTER, classes.resolve("ReleasedMachine.java"));
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-cp",
                classPath,
                "-d",
                classes.toString(),
                source.toString());
    assertThat(exitCode).as("the exit code of compiling %s", ADAPTER).isZero();

    List<URL> urls = new ArrayList<>();
    for (Path each : path) {
      urls.add(each.toUri().toURL());
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), new SharedClasses());
  }

  Machine.Release newMachine() throws ReflectiveOperationException {
    return loader
        .loadClass("io.viewq.dispatch.ReleasedMachine")
        .asSubclass(Machine.Release.class)
        .getConstructor()
        .newInstance();
  }

  Class<?> load(String name) throws ClassNotFoundException {
    return loader.loadClass(name);
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }

  private static final class SharedClasses extends ClassLoader {
    SharedClasses() {
      super(getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (!name.startsWith(Machine.class.getName())) {
        throw new ClassNotFoundException(name);
      }
      return Machine.class.getClassLoader().loadClass(name);
    }
  }
}
