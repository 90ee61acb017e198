package io.viewq.api.http;

import static io.viewq.state.validation.InvalidRequestException.invalid;
import static java.util.stream.Collectors.joining;

import io.viewq.state.validation.InvalidRequestException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The fields that a JSON object may have, and how each is copied to a {@code T}. */
record Shape<T>(List<Field<T>> fields) {
  enum Need {
    REQUIRED,
    /** May be left out, or be null to the same effect, as many serialisers would have it. */
    OPTIONAL,
    /** May be left out, but null is a value like any other. */
    OPTIONAL_JSON
  }

  interface Reader<T> {
    void read(T target, JsonBody value) throws InvalidRequestException;
  }

  record Field<T>(String name, Need need, Reader<T> reader) {}

  static <T> Shape<T> empty() {
    return new Shape<>(List.of());
  }

  Shape<T> required(String name, Reader<T> reader) {
    return with(new Field<>(name, Need.REQUIRED, reader));
  }

  Shape<T> optional(String name, Reader<T> reader) {
    return with(new Field<>(name, Need.OPTIONAL, reader));
  }

  Shape<T> optionalJson(String name, Reader<T> reader) {
    return with(new Field<>(name, Need.OPTIONAL_JSON, reader));
  }

  /** Returns this shape for a larger target, of which a {@code T} is part. */
  <U> Shape<U> within(Function<U, T> part) {
    return new Shape<>(
        fields.stream()
            .map(
                field ->
                    new Field<U>(
                        field.name(),
                        field.need(),
                        (to, json) -> field.reader().read(part.apply(to), json)))
            .toList());
  }

  /** Returns this shape with another reader for one of its fields. */
  Shape<T> reading(String name, Reader<T> reader) {
    return new Shape<>(
        fields.stream()
            .map(
                field ->
                    field.name().equals(name) ? new Field<>(name, field.need(), reader) : field)
            .toList());
  }

  int indexOf(String name) throws InvalidRequestException {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).name().equals(name)) {
        return i;
      }
    }
    String known = fields.stream().map(Field::name).collect(joining(", "));
    throw invalid(
        "`%s` is not a field here. %s"
            .formatted(
                Errors.excerpt(name), known.isEmpty() ? "Send {}." : "Use only: " + known + "."));
  }

  /** Checks the fields that an object had, given as one bit for each index. */
  void checkComplete(int seen) throws InvalidRequestException {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).need() == Need.REQUIRED && (seen & (1 << i)) == 0) {
        throw invalid("`" + fields.get(i).name() + "` is missing. Add it.");
      }
    }
  }

  private Shape<T> with(Field<T> field) {
    return new Shape<>(Stream.concat(fields.stream(), Stream.of(field)).toList());
  }
}
