package io.viewq.group;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A point in a group's order. An application stores it atomically with the state that it has
 * reached there, and hands it back when it restarts.
 *
 * @param index the last log entry delivered
 * @param position counts the messages and views delivered
 * @param timeMillis the group time of the last entry
 * @param digest a running hash of all that was delivered
 * @param views the last {@value #VIEWS_KEPT} views, oldest first
 */
public record Checkpoint(
    long index, long position, long timeMillis, long digest, List<DeliveredView> views) {
  public static final int VIEWS_KEPT = 100;

  private static final int VERSION = 1;

  /** Where every group starts. */
  public static final Checkpoint ORIGIN = new Checkpoint(0, 0, 0, 0, List.of());

  /** A view, with the position and digest that the group had once it was delivered. */
  public record DeliveredView(View view, long position, long digest) {}

  public Checkpoint {
    views = List.copyOf(views);
  }

  /** Returns the last view delivered. */
  public Optional<View> view() {
    return views.isEmpty() ? Optional.empty() : Optional.of(views.getLast().view());
  }

  /** Returns group time plus {@link View#downtimeMillis}: the clock for forgetting things. */
  public long elapsedMillis() {
    return timeMillis + (views.isEmpty() ? 0 : views.getLast().view().downtimeMillis());
  }

  /** Returns the next checkpoint, after an entry of so many messages. */
  public Checkpoint afterMessages(int count, long atMillis, long nextDigest) {
    return new Checkpoint(index + 1, position + count, atMillis, nextDigest, views);
  }

  /** Returns the next checkpoint, after that view. */
  public Checkpoint afterView(View view, long atPosition, long atMillis, long nextDigest) {
    long previousId = view().map(View::id).orElse(0L);
    Invariant.check(view.id() == previousId + 1, "%s follows view %s", view, previousId);
    List<DeliveredView> all = new ArrayList<>(views);
    all.add(new DeliveredView(view, atPosition, nextDigest));
    List<DeliveredView> kept = all.subList(Math.max(0, all.size() - VIEWS_KEPT), all.size());
    return new Checkpoint(index + 1, atPosition, atMillis, nextDigest, kept);
  }

  /** Returns this checkpoint in a versioned format. */
  public byte[] encode() {
    Encoder out = new Encoder(256).number(VERSION);
    out.number(index).number(position).number(timeMillis).number(digest);
    return out.list(views, (list, v) -> list.view(v.view).number(v.position).number(v.digest))
        .toArray();
  }

  /** Reverses {@link #encode}. */
  public static Checkpoint decode(byte[] bytes) {
    Decoder in = new Decoder(bytes).version(VERSION, "a checkpoint");
    return in.end(
        new Checkpoint(
            in.number(),
            in.number(),
            in.number(),
            in.number(),
            in.list(list -> new DeliveredView(list.view(), list.number(), list.number()))));
  }
}
