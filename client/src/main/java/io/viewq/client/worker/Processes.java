package io.viewq.client.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks Linux which boot this is, and whether a program has ended with all that it has started.
 *
 * <p>A child can shed its parent, its session, its environment and its descriptors, but it keeps
 * its resource limits. Linux ignores the limit on file locks, and shows each process's to
 * everybody. So a program sets that limit to a number of its own, its <i>mark</i>. The Python
 * client does the same.
 *
 * <p>A child may run a worker too, and then needs two marks. Its own is the soft limit, and that of
 * the program which has started it is in the hard one. There is no place for a third.
 *
 * <p>{@code sudo}, {@code su} and the like may reset all limits. So a program also sets a
 * <i>flag</i> that they leave alone, in its filter for core dumps. That has no room for a number,
 * so a process which has the flag and no mark may be any program's that is older than itself.
 */
final class Processes {
  static final Processes OF_THIS_SYSTEM = new Processes(Paths.get("/proc"), Processes::prlimit);

  private static final String BOOT_ID = "sys/kernel/random/boot_id";
  private static final Pattern LIMITS = Pattern.compile("Max file locks +(\\S+) +(\\S+)");
  private static final String NO_MARK = "unlimited";
  private static final int LOWEST_MARK = 1 << 29;
  private static final String FILTER = "coredump_filter";
  // Private pages of persistent memory are dumped, and shared ones are not. Nobody else wants that.
  private static final int FLAG = 0x080;
  private static final int FLAG_BITS = 0x180;
  private static final long MARKING_PATIENCE_SECONDS = 5;

  /** Of a search, while new processes keep appearing. */
  private static final int MOST_ROUNDS = 20;

  // Among the fields of a process's stat file that follow its name.
  private static final int STATE = 0;
  private static final int PARENT = 1;
  private static final int THREADS = 17;
  private static final int START_TIME = 19;

  /** Sets a process's limits on file locks, which are written as {@code SOFT:HARD}. */
  interface Marker {
    void mark(String id, String limits) throws IOException;
  }

  private final Path proc;
  private final Marker marker;

  Processes(Path proc, Marker marker) {
    this.proc = proc;
    this.marker = marker;
  }

  String boot() throws IOException {
    return read(BOOT_ID);
  }

  /** LXC and systemd-nspawn mount an id of their own over it, for each start of a container. */
  boolean isBootTheKernels() {
    try {
      return Files.getAttribute(proc.resolve(BOOT_ID), "unix:dev")
          .equals(Files.getAttribute(proc.resolve(BOOT_ID).resolveSibling(""), "unix:dev"));
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  /** Returns this process's namespace, id, start and mark. No other of this boot has them all. */
  String self() throws IOException {
    String stat = read("self/stat");
    return String.join(" ", namespace(), idIn(stat), field(stat, START_TIME), markFor(stat));
  }

  /** Marks this process and those that it has started, or fails. */
  synchronized void markSelf() throws IOException {
    String stat = read("self/stat");
    String id = idIn(stat);
    String mark = markFor(stat);
    String former = limitsOf(id);
    if (isOwn(mark, former) && hasFlag(id)) {
      return;
    }
    for (int round = 0; round < MOST_ROUNDS && !former.isEmpty(); round++) {
      boolean areAllMarked = true;
      for (String process : descendantsAndThen(id)) {
        String limits = limitsOf(process);
        if (!limits.isEmpty() && !have(mark, limits)) {
          areAllMarked = false;
          marker.mark(process, adding(mark, limits, former));
          if (limitsOf(process).equals(limits)) {
            throw new IOException("process " + process + " does not take this program's mark");
          }
        }
        if (!hasFlag(process) && isRunning(readOf(process, "stat"))) {
          areAllMarked = false;
          setFlag(process);
        }
      }
      if (areAllMarked) {
        return;
      }
    }
    throw new IOException("this program's processes do not take its mark");
  }

  private boolean hasFlag(String process) throws IOException {
    return (filterOf(process) & FLAG_BITS) == FLAG;
  }

  private void setFlag(String process) throws IOException {
    String flagged = "0x" + Integer.toHexString((filterOf(process) & ~FLAG_BITS) | FLAG);
    try {
      Files.write(proc.resolve(process).resolve(FILTER), flagged.getBytes(ISO_8859_1));
    } catch (IOException e) {
      // It may be ending. If not, the next round finds it without the flag.
    }
  }

  private int filterOf(String process) throws IOException {
    String filter = readOf(process, FILTER);
    return filter.isEmpty() ? 0 : (int) parse(filter.replace("0x", ""), 16);
  }

  private static long parse(String number, int radix) throws IOException {
    try {
      return Long.parseLong(number, radix);
    } catch (NumberFormatException e) {
      throw new IOException(number + " is no number", e);
    }
  }

  private static boolean isOwn(String mark, String limits) {
    return limits.startsWith(mark + ":");
  }

  private static boolean have(String mark, String limits) throws IOException {
    return isOwn(mark, limits) || limits.endsWith(":" + asOuter(mark));
  }

  /** Limits other than this program's former ones are those of a child's own worker. */
  private static String adding(String mark, String limits, String former) throws IOException {
    if (!limits.endsWith(":" + NO_MARK)) {
      throw new IOException("a process has no place for another mark");
    }
    String soft = limits.substring(0, limits.indexOf(':'));
    if (soft.equals(NO_MARK)) {
      return mark + ":" + NO_MARK;
    }
    return limits.equals(former) ? mark + ":" + asOuter(soft) : soft + ":" + asOuter(mark);
  }

  /** The hard limit must be the higher. */
  private static long asOuter(String mark) throws IOException {
    return parse(mark, 10) + 2L * LOWEST_MARK;
  }

  /** Takes a result of {@link #self}. */
  Remains remainsOf(String program) {
    return new Remains(program.split(" ", -1));
  }

  /** What may be left of a program. That of another container cannot be seen to end. */
  final class Remains {
    private final String[] name;
    private boolean areGone;
    private String survivor = "";

    private Remains(String[] name) {
      this.name = name;
    }

    /** In doubt, they are not. */
    boolean areGone() {
      try {
        areGone = areGone || (hasEnded() && !isAnyLeft());
      } catch (IOException e) {
        // The next search may succeed.
      }
      return areGone;
    }

    private boolean hasEnded() throws IOException {
      if (name.length != 4 || !name[0].equals(namespace())) {
        return false;
      }
      String stat = readOf(name[1], "stat");
      return !isRunning(stat) || !field(stat, START_TIME).equals(name[2]);
    }

    private boolean isAnyLeft() throws IOException {
      if (!survivor.isEmpty() && isLeft(survivor)) {
        return true;
      }
      Set<String> seen = new HashSet<>();
      // One may start another and end before it is looked at.
      for (int round = 0; round < MOST_ROUNDS; round++) {
        Set<String> unseen = all();
        unseen.removeAll(seen);
        for (String process : unseen) {
          if (isLeft(process)) {
            survivor = process;
            return true;
          }
        }
        if (!seen.addAll(unseen)) {
          return false;
        }
      }
      return true;
    }

    private boolean isLeft(String process) throws IOException {
      return isRunningWith(name[3], process) || hasLostItsMark(process, parse(name[2], 10));
    }
  }

  private boolean hasLostItsMark(String process, long earliestStart) throws IOException {
    if (!hasFlag(process)) {
      return false;
    }
    String soft = limitsOf(process).split(":", -1)[0];
    String stat = readOf(process, "stat");
    return !soft.isEmpty()
        && (soft.equals(NO_MARK) || parse(soft, 10) / LOWEST_MARK != 1)
        && isRunning(stat)
        && parse(field(stat, START_TIME), 10) >= earliestStart;
  }

  private boolean isRunningWith(String mark, String process) throws IOException {
    String limits = limitsOf(process);
    // A program may have started this one, as its successor.
    return have(mark, limits)
        && (isOwn(mark, limits) || !isOwn(markFor(read("self/stat")), limits))
        && isRunning(readOf(process, "stat"));
  }

  private static boolean isRunning(String stat) throws IOException {
    return !stat.isEmpty() && !(field(stat, STATE).equals("Z") && field(stat, THREADS).equals("1"));
  }

  /** That process comes last, so that its mark is not there if an earlier child's has failed. */
  private List<String> descendantsAndThen(String id) throws IOException {
    Map<String, List<String>> children = new HashMap<>();
    for (String process : all()) {
      String stat = readOf(process, "stat");
      if (isRunning(stat)) {
        children.computeIfAbsent(field(stat, PARENT), parent -> new ArrayList<>()).add(process);
      }
    }
    List<String> found = new ArrayList<>(List.of(id));
    for (int i = 0; i < found.size(); i++) {
      found.addAll(children.getOrDefault(found.get(i), List.of()));
      children.remove(found.get(i));
    }
    found.add(found.remove(0));
    return found;
  }

  private Set<String> all() throws IOException {
    String[] names = proc.toFile().list((directory, name) -> Character.isDigit(name.charAt(0)));
    if (names == null) {
      throw new IOException(proc + " cannot be listed");
    }
    return new HashSet<>(List.of(names));
  }

  /** It fits a 32-bit kernel's limits. */
  private static String markFor(String stat) throws IOException {
    long start = Long.parseLong(field(stat, START_TIME));
    return Long.toString(LOWEST_MARK | ((start % 128) << 22) | Long.parseLong(idIn(stat)));
  }

  private String limitsOf(String process) throws IOException {
    Matcher limits = LIMITS.matcher(readOf(process, "limits"));
    return limits.find() ? limits.group(1) + ":" + limits.group(2) : "";
  }

  /** Java itself cannot set a limit. The caller looks whether this has worked. */
  private static void prlimit(String id, String limits) throws IOException {
    File nowhere = new File("/dev/null");
    Process command =
        new ProcessBuilder("prlimit", "--pid", id, "--locks=" + limits)
            .redirectInput(nowhere)
            .redirectOutput(nowhere)
            .redirectError(nowhere)
            .start();
    try {
      command.waitFor(MARKING_PATIENCE_SECONDS, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      command.destroy();
    }
  }

  private String namespace() throws IOException {
    return Files.readSymbolicLink(proc.resolve("self/ns/pid")).toString();
  }

  /** Returns nothing for a process that has ended, or is another user's and hidden. */
  private String readOf(String process, String file) throws IOException {
    try {
      return read(process + "/" + file);
    } catch (IOException e) {
      if (Files.isReadable(proc.resolve(process).resolve(file))) {
        throw e;
      }
      return "";
    }
  }

  private String read(String file) throws IOException {
    return new String(Files.readAllBytes(proc.resolve(file)), ISO_8859_1).trim();
  }

  private static String idIn(String stat) {
    return stat.split(" ", 2)[0];
  }

  private static String field(String stat, int number) throws IOException {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 1).trim().split(" ", -1);
    if (fields.length <= number) {
      throw new IOException("a process's stat file is cut short");
    }
    return fields[number];
  }
}
