package io.viewq.dispatch.store;

/** Nearly all names are ASCII, which can be encoded in place, without an array of their own. */
final class Ascii {
  private Ascii() {}

  /** Copies the text, a byte for each character, and returns whether that was its UTF-8. */
  static boolean copy(String text, byte[] target, int offset) {
    int allBits = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      allBits |= c;
      target[offset + i] = (byte) c;
    }
    return allBits < 0x80;
  }
}
