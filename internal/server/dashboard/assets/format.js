// Formats quantities for display, in the browser's locale.

const formatSignificant = (value) => value.toLocaleString(undefined, { maximumSignificantDigits: 3 });

export const formatCount = (count) => Math.round(count).toLocaleString();

export const formatDecimal = (value) => value.toLocaleString(undefined, { minimumFractionDigits: 2, maximumFractionDigits: 2 });

// formatShare rounds down, so that 100% means all.
export function formatShare(part, total, digits = 1) {
  const scale = 10 ** digits;
  return `${(Math.floor((100 * scale * part) / Math.max(total, 1)) / scale).toLocaleString()}%`;
}

export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), 4);
  return `${formatSignificant(bytes / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export const formatBitRate = (bytesPerSecond) => `${formatSignificant(bytesPerSecond / 125000)} Mbit/s`;

export function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

// formatDate accepts what the Date constructor does, and returns "" for an empty value.
export function formatDate(value) {
  return value ? new Date(value).toLocaleString(undefined, { month: "short", day: "numeric", hour: "numeric", minute: "2-digit" }) : "";
}
