const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const ROUGH = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

/** @param {number} value */
export function number(value) {
  return (value < 10 ? ROUGH : WHOLE).format(value);
}

/** @param {number} count @param {string} noun */
export function counted(count, noun) {
  return `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Takes 0 for no requests at all. @param {number} millis */
export function wait(millis) {
  if (millis === 0) {
    return "–";
  }
  return millis < 1000 ? `${number(millis)} ms` : `${number(millis / 1000)} s`;
}

/** Rounds down to a unit that a person takes in at a glance. @param {number} millis */
export function duration(millis) {
  const seconds = Math.floor(millis / 1000);
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes < 2) {
    return `${seconds} s`;
  }
  if (hours < 2) {
    return `${minutes} min`;
  }
  return hours < 48 ? `${hours} h` : `${Math.floor(hours / 24)} days`;
}

/** @param {number} millis @param {boolean} [isBound] whether some task may have waited longer */
export function oldestWait(millis, isBound) {
  return `${isBound ? "at least " : ""}${duration(millis)}`;
}

/** @param {number} bytes */
export function size(bytes) {
  return bytes < 1e9 ? `${number(bytes / 1e6)} MB` : `${number(bytes / 1e9)} GB`;
}

/** Gives the date too, unless it is today's. @param {number} epochMillis */
export function time(epochMillis) {
  const date = new Date(epochMillis);
  const clock = date.toLocaleTimeString("en-GB");
  return date.toDateString() === new Date().toDateString()
    ? clock
    : `${date.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} ${clock}`;
}

/** Writes ascending numbers as "0–3, 7". @param {number[]} numbers */
export function ranges(numbers) {
  const firsts = numbers.filter((value, index) => numbers[index - 1] !== value - 1);
  const lasts = numbers.filter((value, index) => numbers[index + 1] !== value + 1);
  return firsts
    .map((first, run) => (first === lasts[run] ? first : `${first}–${lasts[run]}`))
    .join(", ");
}

const UNSEEN = /(?! )[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}]|^ | $| (?= )/gu;

/**
 * Spells out the characters that cannot be seen, pass for a plain space or turn text round, and
 * the spaces that are easy to miss.
 * @param {string} text
 */
export function printable(text) {
  const escaped = (/** @type {string} */ unit) =>
    `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return text.replace(UNSEEN, (unseen) => unseen.split("").map(escaped).join(""));
}

/** Returns a name as it was typed and, if it may be a copy of what the page shows, as it really is.
 * @param {string} typed */
export function readingsOf(typed) {
  const unescaped = typed.replace(/\\u([0-9a-f]{4})/gi, (_, hex) =>
    String.fromCharCode(Number.parseInt(hex, 16)),
  );
  return [...new Set([unescaped, typed])];
}

/** Drops what a person may type differently: letter case, spaces and invisible characters. @param {string} text */
export function folded(text) {
  return (readingsOf(text)[0] ?? text)
    .normalize("NFKC")
    .replace(/[\p{Z}\p{Cc}\p{Cf}]/gu, "")
    .toLowerCase();
}
