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

// formatPosition returns a time in a film, such as 1:05:09.
export function formatPosition(seconds) {
  const [hours, minutes, rest] = [seconds / 3600, (seconds / 60) % 60, seconds % 60].map(Math.floor);
  const pad = (value) => String(value).padStart(2, "0");
  return hours ? `${hours}:${pad(minutes)}:${pad(rest)}` : `${minutes}:${pad(rest)}`;
}

// parseDecimal takes a point or a comma as the separator, and an empty text as zero.
function parseDecimal(text) {
  if (!/^(\d*([.,]\d{1,2})?|0[.,]\d+)$/.test(text)) throw new Error(`"${text}" is not a number such as 20 or 1.5, with at most two decimals`);
  return Number(text.replace(",", "."));
}

const megabitsByPrefix = { k: 1e-3, m: 1, g: 1e3 };

// parseRate returns Mbit/s, which is also the default unit, or zero for no limit.
export function parseRate(text) {
  if (/^\s*(no limit|none|unlimited)\s*$/i.test(text)) return 0;
  const match = /^([\d.,]+)\s*([kmg])(b|bits?|bytes?)\s*(ps|\/\s*s(?:ec)?)?$/i.exec(text.trim());
  if (!match) return parseDecimal(text.trim());
  const [, number, prefix, unit, suffix = ""] = match;
  const isBits = /^bit/i.test(unit) || unit + suffix === "bps" || prefix + unit === "Mb";
  const isBytes = /^byte/i.test(unit) || (unit === "B" && !/ps/i.test(suffix));
  const symbol = prefix.toUpperCase().replace("K", "k");
  if (!isBits && !isBytes) throw new Error(`do you mean ${number} ${symbol}bit/s or ${number} ${symbol}B/s, which is 8 times as much?`);
  return Number((parseDecimal(number) * megabitsByPrefix[prefix.toLowerCase()] * (isBytes ? 8 : 1)).toPrecision(12));
}
