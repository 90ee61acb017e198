package io.viewq.importer;

import java.util.List;
import java.util.regex.Pattern;

/** Words that often head a column and seldom fill one. Only they tell Date,ID from Al,ID. */
final class UsualHeadings {
  private static final Pattern WORDS =
      Pattern.compile(
          "(address|aisle|amount|article|barcode|batch|category|code|colou?r|comment|count|country"
              + "|created|customer|date|deadline|desc|description|dest|destination|due|ean|from"
              + "|gtin|id|item|kg|line|location|lot|name|note|nr|num|number|order|price|product"
              + "|qty|quantity|ref|reference|ship|size|sku|source|status|supplier|target|time"
              + "|timestamp|title|to|type|unit|uom|upc|value|warehouse|weight)s?"
              + "|anzahl|artikel|bezeichnung|datum|kunde|menge|quantité|cantidad|fecha|nombre");

  /** Address 2 is a heading, but SKU-2 and Order 4711 are values. */
  private static final Pattern FORM = Pattern.compile("\\D*(\\p{L}[ _]?\\d)?");

  private UsualHeadings() {}

  static boolean include(String cell) {
    List<String> words = Field.wordsOf(cell).skip(1).filter(word -> !word.isEmpty()).toList();
    return FORM.matcher(cell).matches()
        && !words.isEmpty()
        && words.stream().allMatch(WORDS.asMatchPredicate());
  }
}
