package io.viewq.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The name of a zone, queue, worker or lock, as the log, keys and rows spell it. It is copied from
 * one to the next without being decoded. Whoever has one shares it, so equal names are mostly the
 * same object, but nothing may rely on that.
 */
public final class Name {
  public static final Name EMPTY = of("");

  private final byte[] utf8;
  private final int hash;

  /** Is null until it is asked for. Threads that race to set it agree. */
  private @Nullable String text;

  private Name(byte[] utf8, @Nullable String text) {
    this.utf8 = utf8;
    this.hash = hashOf(utf8, 0, utf8.length);
    this.text = text;
  }

  public static Name of(String text) {
    return new Name(text.getBytes(UTF_8), text);
  }

  /** Copies that part of the array. */
  public static Name of(byte[] utf8, int from, int length) {
    return new Name(Arrays.copyOfRange(utf8, from, from + length), null);
  }

  public static @Nullable Name ofOptional(@Nullable String text) {
    return text == null ? null : of(text);
  }

  public static @Nullable String textOf(@Nullable Name name) {
    return name == null ? null : name.text();
  }

  /** Returns the {@link #hashCode} of the name that is spelled there. It is not salted. */
  public static int hashOf(byte[] utf8, int from, int length) {
    return Key.hash(0, utf8, from, from + length);
  }

  /** Returns its own array, which must not be changed. */
  public byte[] utf8() {
    return utf8;
  }

  /** Returns its length in bytes. */
  public int length() {
    return utf8.length;
  }

  public String text() {
    String known = text;
    if (known == null) {
      known = text = new String(utf8, UTF_8);
    }
    return known;
  }

  /** Whether it is spelled in that part of the array. */
  public boolean is(byte[] other, int from, int length) {
    return Arrays.equals(utf8, 0, utf8.length, other, from, from + length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Name name && hash == name.hash && Arrays.equals(utf8, name.utf8));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return text();
  }
}
