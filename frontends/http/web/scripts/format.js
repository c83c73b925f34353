/** Sizes, times and counts as text. */

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB"];
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/**
 * @param {number} byteCount
 * @returns {string}
 */
export function formatSize(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), SIZE_UNITS.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${SIZE_UNITS[exponent]}`;
}

/**
 * Parses a size with a unit, such as "2TB" or "1.5 GiB".
 *
 * @param {string} text
 */
export function parseSize(text) {
  const [, number, prefix = "", binaryMarker] = /^(\d+(?:\.\d+)?)\s*([kmgtp])(i?)b$/i.exec(text.trim()) ?? [];
  if (!number) {
    throw new Error(`"${text}" is not a size such as "500 GB" or "2 TiB".`);
  }
  return Math.round(Number(number) * (binaryMarker ? 1024 : 1000) ** ("kmgtp".indexOf(prefix.toLowerCase()) + 1));
}

/**
 * @param {number} nanoseconds Since 1970.
 * @returns {string}
 */
export function formatTime(nanoseconds) {
  return TIME_FORMAT.format(nanoseconds / 1e6);
}

/**
 * Returns a text such as "5 minutes".
 *
 * @param {number} seconds
 */
export function formatDuration(seconds) {
  const units = Object.entries({ day: 86_400, hour: 3600, minute: 60 });
  const [unit, unitSeconds] = units.find(([, unitSeconds]) => seconds >= unitSeconds) ?? ["second", 1];
  return formatCount(Math.floor(seconds / unitSeconds), unit);
}

/** Orders "line-2" before "line-10". */
export const compareNames = new Intl.Collator(undefined, { numeric: true }).compare;

/**
 * Returns a text such as "1 item" or "5,000 items".
 *
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Returns the value of a `datetime-local` input.
 *
 * @param {Date} time
 */
export function formatInputTime(time) {
  return new Date(time.getTime() - time.getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {{member: string, path: string, moved_to?: string | null, saved_ns: number}} deletion
 */
export function describeDeletion({ member, path, moved_to, saved_ns }) {
  return `${member} ${moved_to ? `renamed ${path} to ${moved_to}` : `deleted ${path}`} on ${formatTime(saved_ns)}`;
}
