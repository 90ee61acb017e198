package io.viewq.simulator.disk;

import io.viewq.storage.identity.Witness;
import java.util.Optional;

/** A witness that lasts until its machine is rebooted. */
public final class SimulatedWitness implements Witness {
  private Optional<Testimony> testimony = Optional.empty();

  public void reboot() {
    testimony = Optional.empty();
  }

  @Override
  public Optional<Testimony> testimony() {
    return testimony;
  }

  @Override
  public void swear(Testimony sworn) {
    testimony = Optional.of(sworn);
  }

  @Override
  public void advance(long syncs) {
    swear(testimony.orElseThrow().withSyncs(syncs));
  }
}
