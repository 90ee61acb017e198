package io.viewq.importer;

import java.io.Reader;
import tools.jackson.core.ErrorReportConfiguration;
import tools.jackson.core.JsonEncoding;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.io.ContentReference;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.util.BufferRecycler;
import tools.jackson.dataformat.csv.CsvParser;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Jackson's parser, which tells only a subclass whether a cell was in quotes. */
final class CellParser extends CsvParser {
  CellParser(Reader text, CsvSchema schema) {
    super(
        ObjectReadContext.empty(),
        new IOContext(
            StreamReadConstraints.defaults(),
            StreamWriteConstraints.defaults(),
            ErrorReportConfiguration.defaults(),
            new BufferRecycler(),
            ContentReference.unknown(),
            /* managedResource= */ false,
            JsonEncoding.UTF8),
        StreamReadFeature.collectDefaults(),
        CsvReadFeature.collectDefaults() | CsvReadFeature.TRIM_SPACES.getMask(),
        schema,
        text);
  }

  boolean wasQuoted() {
    return _reader.isCurrentTokenQuoted();
  }
}
