package io.viewq.cli.options;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Refuses an empty argument where that would pass for a choice, such as all zones or the working
 * directory. It is most often a script's unset variable.
 */
public final class NotEmpty implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    if (text.isEmpty()) {
      throw new TypeConversionException("it is empty");
    }
    return text;
  }
}
