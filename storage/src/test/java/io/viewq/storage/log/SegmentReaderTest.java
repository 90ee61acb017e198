package io.viewq.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewq.storage.disk.DiskFile;
import io.viewq.storage.disk.RealDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentReaderTest {
  private static final int BATCHES = 300;

  private final List<byte[]> entries = new ArrayList<>();
  private RealDisk disk;
  private DiskFile file;
  private Segment segment;
  private int lastOffset;

  @BeforeEach
  void writeBatchesOfManySizes(@TempDir Path directory) throws IOException {
    disk = new RealDisk(directory);
    file = disk.create("segment");
    segment = Segment.format(1, 5, file);
    Random random = new Random(1);
    for (int number = 1; number <= BATCHES; number++) {
      byte[] entry = new byte[random.nextInt(1 << random.nextInt(13))];
      random.nextBytes(entry);
      entries.add(entry);
      lastOffset = segment.end();
      Batch batch = new Batch(number, segment, lastOffset, List.of(LogRecord.entry(0, 1, entry)));
      new BatchWriter().write(batch);
      segment.addBatch(BatchHeader.batchBytes(batch.bodyBytes()));
    }
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 100, 1024, 1 << 20})
  void batchesAreReadWholeWhereverBlocksEnd(int blockBytes) throws IOException {
    SegmentReader reader = new SegmentReader(segment, blockBytes);
    int offset = Segment.HEADER_BYTES;
    for (byte[] entry : entries) {
      BatchHeader header = reader.headerAt(offset);
      ByteBuffer body = reader.bodyAt(offset, header);
      assertThat(PlacedRecord.decode(body, 0).record().payload()).isEqualTo(entry);
      offset += BatchHeader.batchBytes(header.bodyBytes());
    }
    assertThat(reader.headerAt(offset)).isNull();
  }

  @Test
  void theSearchForLaterBatchesCanGoBackToTheStartOfADamagedOne() throws IOException {
    file.write(ByteBuffer.allocate(Long.BYTES), Segment.HEADER_BYTES + BatchHeader.BYTES);
    SegmentReader reader = new SegmentReader(segment, 16);

    assertThat(reader.bodyAt(Segment.HEADER_BYTES, reader.headerAt(Segment.HEADER_BYTES))).isNull();

    assertThat(reader.headerAt(Segment.HEADER_BYTES).number()).isEqualTo(1);
    assertThat(reader.headerAt(lastOffset).number()).isEqualTo(BATCHES);
  }

  @Test
  void aBatchThatRunsPastTheEndOfTheFileHasNoBody() throws IOException {
    byte[] header = new byte[BatchHeader.BYTES];
    new BatchHeader(segment.salt(), BATCHES, segment.end(), 0).encode(header);
    file.write(ByteBuffer.wrap(header), lastOffset);
    SegmentReader reader = new SegmentReader(segment, 1024);

    assertThat(reader.bodyAt(lastOffset, reader.headerAt(lastOffset))).isNull();
  }
}
