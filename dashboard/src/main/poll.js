/**
 * Runs a refresh again and again, one at a time, and never while the tab is hidden.
 * @param {() => Promise<number>} refresh returns how many milliseconds to rest; never rejects
 * @param {AbortSignal} [stopped]
 * @returns {() => void} cuts the rest short
 */
export function poll(refresh, stopped) {
  let isWanted = false;
  let wake = () => {};
  (async () => {
    for (;;) {
      while (document.hidden) {
        await new Promise((seen) =>
          document.addEventListener("visibilitychange", seen, { once: true }),
        );
      }
      if (stopped?.aborted) {
        return;
      }
      isWanted = false;
      const restMs = await refresh();
      await new Promise((rested) => {
        wake = () => rested(undefined);
        setTimeout(wake, isWanted ? 0 : restMs);
      });
    }
  })();
  return () => {
    isWanted = true;
    wake();
  };
}
