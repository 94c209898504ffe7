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
  const minutes = Math.round(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}
