package io.viewq.cluster.topology;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.viewq.cluster.config.Address;
import io.viewq.cluster.config.ConfigException;
import io.viewq.group.Lineup;
import io.viewq.group.NodeId;
import io.viewq.state.levels.Program;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * The one encoding of maps and of what is said about them. Operators get it as it is; between nodes
 * and on disk it is <em>packed</em>: a format version and gzip, which also gives it a checksum.
 */
public final class TopologyJson {
  private static final int VERSION = 2;

  /** Several times what the largest cluster needs. */
  private static final int MAX_BYTES = 16 << 20;

  private static final Pattern NODE_NAME = Pattern.compile("n[1-9][0-9]{0,8}");

  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
          .changeDefaultVisibility(visibility -> visibility.withIsGetterVisibility(Visibility.NONE))
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .withConfigOverride(
              boolean.class,
              flag -> flag.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY)))
          .addMixIn(Lineup.class, OptionalRecruit.class)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .addModule(asText(NodeId.class, TopologyJson::node))
          .addModule(asText(Address.class, Address::parse))
          .build();

  private interface OptionalRecruit {
    @JsonSetter(nulls = Nulls.SET)
    NodeId recruit();
  }

  private TopologyJson() {}

  /** Reads a node's name. */
  public static NodeId node(String name) {
    if (!NODE_NAME.matcher(name).matches()) {
      throw new ConfigException("a node's name is n and its number, such as n3");
    }
    return new NodeId(Integer.parseInt(name.substring(1)));
  }

  public static byte[] pack(Object value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(VERSION);
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(MAPPER.writeValueAsBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException("memory cannot fail", e);
    }
    return bytes.toByteArray();
  }

  /**
   * Reverses {@link #pack}.
   *
   * @throws IOException if the bytes are damaged, or in another format
   */
  public static <T> T unpack(byte[] packed, Class<T> type) throws IOException {
    ByteArrayInputStream bytes = new ByteArrayInputStream(packed);
    int version = bytes.read();
    if (version != VERSION) {
      throw new IOException(
          "it has format version %d; this program reads %d".formatted(version, VERSION));
    }
    try (GZIPInputStream in = new GZIPInputStream(bytes)) {
      return MAPPER.readValue(in.readNBytes(MAX_BYTES), type);
    } catch (JacksonException e) {
      throw new IOException(e.getOriginalMessage(), e);
    }
  }

  /** Unpacks what any release has packed, for {@link #levelOf}. Damaged bytes give nothing. */
  public static Optional<JsonNode> unpackAnyFormat(byte[] packed) {
    try (GZIPInputStream in =
        new GZIPInputStream(new ByteArrayInputStream(packed, 1, packed.length))) {
      return Optional.of(MAPPER.readTree(in.readNBytes(MAX_BYTES)));
    } catch (IOException | JacksonException _) {
      return Optional.empty();
    }
  }

  /** Returns a map's level, whatever other fields it has. */
  public static int levelOf(JsonNode map) {
    return map.path("level").asInt(Program.FIRST_LEVEL);
  }

  private static <T> SimpleModule asText(Class<T> type, Function<String, T> parse) {
    return new SimpleModule(type.getName())
        .addSerializer(type, ToStringSerializer.instance)
        .addDeserializer(
            type,
            new ValueDeserializer<T>() {
              @Override
              public T deserialize(JsonParser parser, DeserializationContext context) {
                return parse.apply(context.readValue(parser, String.class));
              }
            });
  }
}
