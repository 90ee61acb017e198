package io.viewq.simulator.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.viewq.dispatch.store.Cursor;
import io.viewq.dispatch.store.MemoryStore;
import io.viewq.dispatch.store.Table;
import io.viewq.simulator.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Changes what a stopped node has stored of group 0, in a way that no checksum sees. */
final class StoredRows {
  private static final byte ZONES_TAG = (byte) 0xF1;

  private StoredRows() {}

  static void replace(Node node, String from, String to) {
    replace(node, _ -> true, from, to);
  }

  private static void replace(Node node, Predicate<byte[]> keys, String from, String to) {
    Node.Image image = node.image();
    MemoryStore saved = image.stores().getFirst();
    MemoryStore changed = saved.copy();
    for (Table table : Table.values()) {
      try (Cursor rows = saved.scan(table, new byte[0], new byte[] {-1})) {
        while (rows.next()) {
          if (keys.test(rows.key())) {
            byte[] row =
                new String(rows.value(), ISO_8859_1).replace(from, to).getBytes(ISO_8859_1);
            changed.write(saved.checkpoint(), changes -> changes.put(table, rows.key(), row));
          }
        }
      }
    }
    List<MemoryStore> stores = new ArrayList<>(image.stores());
    stores.set(0, changed);
    node.rollBack(new Node.Image(image.files(), stores, image.map()));
  }

  static void renameKeptZone(Node node, String from, String to) {
    replace(node, key -> key[0] == ZONES_TAG, from, to);
  }
}
