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

/** A release's classes and libraries, in a class loader that shares only {@link Machine}. */
final class ReleaseClasses implements AutoCloseable {
  private final URLClassLoader loader;
  private final String adapter;

  /** Returns release 0.4.0. Takes an empty directory for the adapter's classes. */
  static ReleaseClasses frozen(Path classes) throws IOException {
    // It uses classes that this build no longer has, so Maven cannot compile it.
    Path source = Path.of("src/test/resources/compatibility/ReleasedMachine.java.txt");
    return new ReleaseClasses(
        Path.of("../frozen/target/lib"),
        "io.viewq.dispatch.ReleasedMachine",
        Files.readString(source),
        classes);
  }

  /** Returns release 0.5.0, from its built sources. Its own adapter is made to send at level 3. */
  static ReleaseClasses last(Path checkout, Path classes) throws IOException {
    String adapter = CurrentMachine.class.getName();
    Path source = checkout.resolve("state/src/test/java/" + adapter.replace('.', '/') + ".java");
    return new ReleaseClasses(
        checkout.resolve("cli/target/lib"),
        adapter,
        Files.readString(source).replace("LogVersion.V7", "LogVersion.V8"),
        classes);
  }

  private ReleaseClasses(Path jars, String adapter, String code, Path classes) throws IOException {
    this.adapter = adapter;
    List<Path> path = new ArrayList<>(List.of(classes));
    try (Stream<Path> files = Files.list(jars)) {
      files.filter(it -> it.toString().endsWith(".jar")).forEach(path::add);
    }
    String classPath =
        Stream.concat(path.stream().map(Path::toString), Stream.of("target/test-classes"))
            .collect(joining(File.pathSeparator));
    Path source =
        Files.writeString(
            classes.resolve(adapter.substring(adapter.lastIndexOf('.') + 1) + ".java"), code);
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
    assertThat(exitCode).as("the exit code of compiling %s", adapter).isZero();

    List<URL> urls = new ArrayList<>();
    for (Path each : path) {
      urls.add(each.toUri().toURL());
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), new SharedClasses());
  }

  Machine newMachine() throws ReflectiveOperationException {
    var constructor = load(adapter).asSubclass(Machine.class).getDeclaredConstructor();
    constructor.setAccessible(true);
    return constructor.newInstance();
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
