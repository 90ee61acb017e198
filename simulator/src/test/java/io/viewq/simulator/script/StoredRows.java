package io.viewq.simulator.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.rows.Cursor;
import io.viewq.rows.MemoryStore;
import io.viewq.rows.Table;
import io.viewq.simulator.cluster.Node;
import java.util.ArrayList;
import java.util.List;

/** Changes what a stopped node has stored of group 0, in a way that no checksum sees. */
final class StoredRows {
  private static final byte ZONES_TAG = (byte) 0xF1;

  interface Change {
    byte[] apply(Table table, byte[] key, byte[] row);
  }

  private StoredRows() {}

  static void replace(Node node, String from, String to) {
    change(node, (_, _, row) -> replaced(row, from, to));
  }

  static void change(Node node, Change change) {
    Node.Image image = node.image();
    MemoryStore saved = image.stores().getFirst();
    MemoryStore changed = saved.copy();
    for (Table table : Table.values()) {
      try (Cursor rows = saved.scan(table, new byte[0], new byte[] {-1})) {
        while (rows.next()) {
          byte[] row = change.apply(table, rows.key(), rows.value());
          changed.write(saved.checkpoint(), changes -> changes.put(table, rows.key(), row));
        }
      }
    }
    List<MemoryStore> stores = new ArrayList<>(image.stores());
    stores.set(0, changed);
    node.rollBack(new Node.Image(image.files(), stores, image.map()));
  }

  static void renameKeptZone(Node node, String from, String to) {
    change(node, (_, key, row) -> key[0] == ZONES_TAG ? replaced(row, from, to) : row);
  }

  static String text(byte[] row) {
    return new String(row, ISO_8859_1);
  }

  private static byte[] replaced(byte[] row, String from, String to) {
    return text(row).replace(from, to).getBytes(ISO_8859_1);
  }
}
