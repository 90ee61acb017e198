package io.viewq.importer;

import static io.viewq.state.validation.InvalidRequestException.invalid;

import io.viewq.state.validation.InvalidRequestException;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a whole number as spreadsheets and data frames write it, in any language. */
final class WholeNumbers {
  private static final int MAX_CHARS = 40;

  /** A thousand in one language, and one in another. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final Pattern GROUPED =
      Pattern.compile("[-+]?[1-9]\\d{0,2}([., '’])\\d{3}(\\1\\d{3})*((?!\\1)[.,]\\d+)?");

  private WholeNumbers() {}

  static long parse(Field field, String written) throws InvalidRequestException {
    String number = written.replace('−', '-');
    if (AMBIGUOUS.matcher(number).matches()) {
      throw invalid(
          "`%s` is '%s', whose mark may set off thousands or decimals. Give digits only."
              .formatted(field, written));
    }
    Matcher grouped = GROUPED.matcher(number);
    number = grouped.matches() ? number.replace(grouped.group(1), "") : number;
    try {
      if (number.length() <= MAX_CHARS) {
        return new BigDecimal(number.replace(',', '.')).longValueExact();
      }
    } catch (NumberFormatException | ArithmeticException notWholeOrTooLarge) {
      // Refused below.
    }
    throw invalid(
        "`%s` is '%.40s'. Give a whole number of 18 digits at most.".formatted(field, written));
  }
}
