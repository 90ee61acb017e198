import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDateTime;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Packs the Python client as a wheel (PEP 427): {@code Wheel ROOT VERSION TARGET}. With pip, the
 * build would need Python and a package index beside the JDK.
 */
final class Wheel {
  private static final LocalDateTime FIXED_TIME = LocalDateTime.of(2020, 1, 1, 0, 0);

  private static final String METADATA =
      """
      Metadata-Version: 2.1
      Name: viewq
      Version: %s
      Summary: A client for viewq, the replicated task-dispatch service
      License: Apache-2.0
      Requires-Python: >=3.10
      """;

  private static final String FORMAT =
      """
      Wheel-Version: 1.0
      Generator: viewq
      Root-Is-Purelib: true
      Tag: py3-none-any
      """;

  public static void main(String[] arguments) throws IOException, NoSuchAlgorithmException {
    Path root = Path.of(arguments[0]);
    String name = "viewq-" + arguments[1];
    String info = name + ".dist-info/";
    Map<String, byte[]> files = new LinkedHashMap<>();
    try (Stream<Path> sources = Files.list(root.resolve("python/viewq"))) {
      for (Path source : sources.sorted().toList()) {
        if (source.getFileName().toString().matches("\\w+\\.py|py\\.typed")) {
          files.put("viewq/" + source.getFileName(), Files.readAllBytes(source));
        }
      }
    }
    files.put(info + "LICENSE", Files.readAllBytes(root.resolve("LICENSE")));
    files.put(info + "METADATA", METADATA.formatted(arguments[1]).getBytes(UTF_8));
    files.put(info + "WHEEL", FORMAT.getBytes(UTF_8));
    files.put(info + "RECORD", (recordOf(files) + info + "RECORD,,\n").getBytes(UTF_8));
    Path target = Files.createDirectories(Path.of(arguments[2]));
    write(files, target.resolve(name + "-py3-none-any.whl"));
  }

  private static String recordOf(Map<String, byte[]> files) throws NoSuchAlgorithmException {
    MessageDigest sha = MessageDigest.getInstance("SHA-256");
    StringBuilder record = new StringBuilder();
    files.forEach(
        (path, bytes) -> {
          String hash = Base64.getUrlEncoder().withoutPadding().encodeToString(sha.digest(bytes));
          record.append(path + ",sha256=" + hash + "," + bytes.length + "\n");
        });
    return record.toString();
  }

  private static void write(Map<String, byte[]> files, Path wheel) throws IOException {
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(wheel))) {
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        ZipEntry entry = new ZipEntry(file.getKey());
        entry.setTimeLocal(FIXED_TIME);
        zip.putNextEntry(entry);
        zip.write(file.getValue());
      }
    }
  }
}
