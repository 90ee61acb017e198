package io.viewq.importer;

import io.viewq.admin.text.Terminal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A field of a task, and the headings that name it or may be meant to. */
public enum Field {
  ZONE("zone.+|.{3,}(?<!time)zones?"),
  QUEUE("que|queue.+|.+queues?|qname|warteschlange"),
  ID(
      "ids|ident|identif.+|[ug]uid|(order|task|job)(id|no|nr|num|number|ref|key)|auftrags?(id|nr|nummer)"),
  PAYLOAD("payload.+|.+payload"),
  PRIORITY("pri|prio|prty|prior[iy].+|.+priority|urgency"),
  DELAY_MS("delay.*|.+delay(ms)?"),
  LOCK(
      "lock(ed|ing|(id|key|name|no|nr)s?|list)|(pallet|bin|task|resource|aisle|dock|door|lane|rack|shelf|slot|location|station|first|second|other|extra)lock.*|mutex|sperren?|verrous?"),
  LOCKS(""),
  TAG("(task|wave)tags?|t+a+g+s?|tga|atg|tg|ta[fhv]|t[qsz]g|tag(id|name)"),
  AFTER(
      "(run|start|come|do|only)s?after|deps|depend(ent|ant|ing|s)?((up)?on)?|wait(s|ing)?(for|on)|await"
          + "|block(edby|er)|pred|prereq|precondition|preced(edby|ing)|requires|follows|needs"
          + "|(prev|previous|prior)(task|step|job)(id)?s?|vorg(ä|ae?)nger"),
  ON_CANCELLED("(on|if|when)cancel+(ed|ation)?"),
  REPLY_TO("reply.*|respon(d|se)(to|queue)");

  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("[^\\p{L}\\p{M}]+|(?<=\\p{Ll})(?=\\p{Lu})");

  /** These are close to a field's name, but are known to mean something else. */
  private static final Pattern UNRELATED =
      Pattern.compile(
          "alter|loc|look|luck|lack|timezone|payload(kg|weight)"
              + "|(sku|item|product|article|customer|client|user|supplier|vendor|carrier|store"
              + "|bin|location|pallet|robot|device|warehouse|site)id");

  /** What may follow a word for `after`, as in Predecessor ID and after_2. */
  private static final Pattern AFTER_SUFFIX =
      Pattern.compile("(task|step|job|order)?(id|no|nr|number|ref)?s?\\d*$");

  private static final List<String> LONG_WORDS_FOR_AFTER =
      List.of("predecessor", "prerequisite", "dependency", "dependson");

  private final String letters = Spelling.letters(name());
  private final Pattern variants;

  Field(String variants) {
    this.variants = Pattern.compile(variants);
  }

  /** Letter case, spaces and punctuation do not count, so {@code Delay (ms)} names a field. */
  static Optional<Field> namedBy(String heading) {
    String given = Spelling.letters(heading);
    return Stream.of(values()).filter(field -> field.letters.equals(given)).findFirst();
  }

  /** Returns the fields that the heading may be meant to name. */
  static List<Field> resembledBy(String heading) {
    return Stream.of(values()).filter(field -> field.resembles(heading)).toList();
  }

  /** Returns the letters of the whole heading, and then those of each word. */
  static Stream<String> wordsOf(String heading) {
    return Stream.concat(Stream.of(heading), BETWEEN_WORDS.splitAsStream(Spelling.visible(heading)))
        .map(Spelling::letters);
  }

  /** Returns whether a line may be the header if it names no other field. */
  boolean marksHeader() {
    return this == ID || this == PAYLOAD;
  }

  /** Returns whether the heading, or a word of it, is this field's name, misspelt or reworded. */
  private boolean resembles(String heading) {
    if (this == LOCKS) {
      return false; // Such a heading resembles LOCK.
    } else if (this == ON_CANCELLED) {
      return variants
          .matcher(Spelling.letters(heading))
          .matches(); // Cancelled is an ordinary word.
    } else if (this == AFTER) {
      // It is an ordinary word in a heading, such as Ship after.
      String whole = AFTER_SUFFIX.matcher(Spelling.letters(heading)).replaceFirst("");
      return !UNRELATED.matcher(whole).matches()
          && (isMistyped(whole)
              || Stream.of(whole, Spelling.letters(heading)).anyMatch(variants.asMatchPredicate())
              || LONG_WORDS_FOR_AFTER.stream().anyMatch(word -> isWithin(2, whole, word)));
    }
    List<String> words = wordsOf(heading).toList();
    return !UNRELATED.matcher(words.getFirst()).matches()
        && words.stream()
            .filter(word -> !UNRELATED.matcher(word).matches())
            .anyMatch(word -> isMistyped(word) || variants.matcher(word).matches());
  }

  /** A short name with another first letter is another word, such as block, dock or done. */
  private boolean isMistyped(String word) {
    if (this == ID || this == TAG) {
      return word.equals(letters);
    }
    if (letters.length() > "queue".length()) {
      return isWithin(2, word, letters);
    }
    return Arrays.equals(word.chars().sorted().toArray(), letters.chars().sorted().toArray())
        || (word.indexOf(letters.charAt(0)) == 0 && isWithin(1, word, letters));
  }

  /** A slip adds, drops or changes a letter, or swaps two neighbours. */
  private static boolean isWithin(int slips, String a, String b) {
    if (slips == 0 || a.isEmpty() || b.isEmpty()) {
      return a.equals(b) || a.length() + b.length() <= slips;
    }
    String restOfA = a.substring(1);
    String restOfB = b.substring(1);
    if (a.charAt(0) == b.charAt(0)) {
      return isWithin(slips, restOfA, restOfB);
    }
    boolean isSwap = restOfA.indexOf(b.charAt(0)) == 0 && restOfB.indexOf(a.charAt(0)) == 0;
    return isWithin(slips - 1, restOfA, b)
        || isWithin(slips - 1, a, restOfB)
        || isWithin(slips - 1, restOfA, restOfB)
        || (isSwap && isWithin(slips - 1, a.substring(2), b.substring(2)));
  }

  @Override
  public String toString() {
    return Terminal.word(this);
  }
}
