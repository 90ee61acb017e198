package io.viewq.cli;

import static io.viewq.cli.CommandTest.run;
import static io.viewq.cli.InProcessCluster.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.admin.text.Json;
import io.viewq.cli.CommandTest.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Whatever a manifest says, and though its checksum fits, the command answers in words. */
@Timeout(120)
class EditedManifestTest extends InProcessClusterScenario {
  private static final List<JsonNode> ODD_VALUES =
      Stream.of("null", "[]", "\"x\\nforged\"", "-1", "2147483647", "9223372036854775807")
          .map(Json.MAPPER::readTree)
          .toList();

  @Test
  void noValueAnywhereGivesAStackTrace() throws Exception {
    serve(1, "--sites=wh01", "--replicas=1", "--groups=1", "--site-groups=1");
    cluster.enqueue("wh01-dock");
    succeed(cluster.viewq("zone move wh01-dock"));
    Path backup = scratch.resolve("backup");
    succeed(cluster.viewq("backup " + backup));
    ObjectNode original = (ObjectNode) Json.MAPPER.readTree(backup.resolve("manifest.json"));
    original.set("missing", Json.MAPPER.readTree("[{\"site\": \"wh02\", \"groups\": [4]}]"));
    original.put("nodes_without_site", 1);
    original.putObject("older_sites").set("wh01", original.get("taken_at"));

    for (JsonNode edited : variantsOf(original)) {
      write(edited, backup);
      Outcome outcome = run("backup", "--check", backup.toString(), "--without-sites=wh02");

      assertThat(outcome.out() + outcome.err())
          .as("%s", edited)
          .doesNotContain("Exception", "Error", "\tat ", "\nforged");
    }
  }

  /** Returns copies that each have an odd value in one place. */
  private static List<JsonNode> variantsOf(JsonNode value) {
    List<JsonNode> variants = new ArrayList<>(ODD_VALUES);
    if (value instanceof ObjectNode object) {
      for (String name : object.propertyNames()) {
        variants.add(object.deepCopy().without(name));
        variantsOf(object.get(name)).forEach(it -> variants.add(object.deepCopy().set(name, it)));
      }
    } else if (value instanceof ArrayNode array) {
      IntStream.range(0, Math.min(1, array.size()))
          .forEach(
              i ->
                  variantsOf(array.get(i))
                      .forEach(it -> variants.add(array.deepCopy().set(i, it))));
    }
    return variants;
  }

  static void write(JsonNode manifest, Path backup) throws Exception {
    byte[] text = Json.MAPPER.writeValueAsBytes(manifest);
    Files.write(backup.resolve("manifest.json"), text);
    String sum = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text));
    Path sums = backup.resolve("SHA256SUMS");
    Files.writeString(sums, Files.readString(sums).replaceAll("\\w+(?=  manifest)", sum));
  }
}
