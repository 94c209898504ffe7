const secondsPerDay = 86_400;

function formatDecimal(value, unit) {
  const prefixes = ["", "k", "M", "G", "T"];
  let index = 0;
  for (; value >= 999.5 && index < prefixes.length - 1; index++) value /= 1000;
  return `${Number(value.toPrecision(3))} ${prefixes[index]}${unit}`;
}

export const formatSize = (byteCount) => formatDecimal(byteCount, "B");

export const formatRate = (bytesPerSecond) => formatDecimal(Math.round(8 * bytesPerSecond), "bit/s");

export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

export const formatTime = (time) =>
  new Date(time).toLocaleString([], { weekday: "short", day: "numeric", month: "short", hour: "numeric", minute: "2-digit" });

export function formatDuration(seconds) {
  if (seconds < 60) return `${Math.ceil(seconds)} s`;
  if (seconds > 30 * secondsPerDay) return "over 30 days";
  if (seconds > 3 * secondsPerDay) return `${Math.round(seconds / secondsPerDay)} days`;
  const minutes = Math.round(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

// parseDecimal takes a point or a comma as the separator, and an empty text as zero.
export function parseDecimal(text) {
  if (!/^(\d*([.,]\d{1,2})?|0[.,]\d+)$/.test(text.trim())) throw new Error(`"${text}" is not a number such as 20 or 1.5, with at most two decimals`);
  return Number(text.replace(",", "."));
}
