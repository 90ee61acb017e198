package io.viewq.lab.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The devices and backlog of a zone, which one process runs and checks.
 *
 * @param slice above 0 if the zone is too large for a process; each slice has queues of its own
 */
public record ZoneShare(String zone, int slice, int devices, long backlog) {
  public static int devices(List<ZoneShare> shares) {
    return shares.stream().mapToInt(ZoneShare::devices).sum();
  }

  /** Deals whole shares into parts that have as nearly the same number of devices as they can. */
  public static List<List<ZoneShare>> deal(List<ZoneShare> shares, int count) {
    List<List<ZoneShare>> parts =
        Stream.<List<ZoneShare>>generate(ArrayList::new).limit(count).toList();
    int[] devices = new int[count];
    List<Integer> indexes = IntStream.range(0, count).boxed().toList();
    for (ZoneShare share :
        shares.stream().sorted(Comparator.comparingInt(share -> -share.devices())).toList()) {
      int smallest = Collections.min(indexes, Comparator.comparingInt(i -> devices[i]));
      parts.get(smallest).add(share);
      devices[smallest] += share.devices();
    }
    return parts;
  }

  /** Returns this share, or its slices if it has more devices than that. */
  public Stream<ZoneShare> slices(int mostDevices) {
    int count = Math.ceilDiv(devices, mostDevices);
    return count == 1
        ? Stream.of(this)
        : IntStream.range(0, count)
            .mapToObj(
                i -> new ZoneShare(zone, i + 1, (devices + i) / count, (backlog + i) / count));
  }
}
