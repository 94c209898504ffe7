// Where each film was stopped, and the choice of subtitles. They are in this browser, which can deny access to its storage.

import { callMethod, ignoreRequestError } from "./page.js";

const minSeconds = 1;
// A film that was stopped in its last part, the credits, starts again from the beginning.
const finishedShare = 0.97;
const copyMilliseconds = 5000;
// As in positions.go.
const maxCopiedCount = 600;

let hasUncopiedPosition = true;

function loadValue(key) {
  try {
    return JSON.parse(localStorage.getItem(`pollen-${key}`));
  } catch {
    return null;
  }
}

function saveValue(key, value) {
  try {
    localStorage.setItem(`pollen-${key}`, JSON.stringify(value));
  } catch {
    // The film then starts from the beginning.
  }
}

// A film keeps its id when a correction replaces its video, and its video_version when one renames it.
const listKeys = ({ id, video_version }) => [id, video_version].filter(Boolean).map((name) => `position-${name}`);

// loadPosition returns seconds, which are zero for a film that is new or finished, and the share that was seen.
export const loadPosition = (film) => listKeys(film).map(loadValue).reduce((newest, saved) => (saved && !(saved.time <= newest.time) ? saved : newest), { seconds: 0, share: 0 });

export function savePosition(film, seconds, duration) {
  const share = seconds / duration || 0;
  if (share < finishedShare && seconds < minSeconds) return;
  const position = share >= finishedShare ? { seconds: 0, share: 1 } : { seconds, share };
  for (const key of listKeys(film)) saveValue(key, { ...position, time: Date.now() });
  hasUncopiedPosition = true;
}

function listPositions() {
  try {
    const keys = Object.keys(localStorage).filter((key) => key.startsWith("pollen-position-")).map((key) => key.slice("pollen-".length));
    return keys.map((key) => [key, loadValue(key)]).filter(([, position]) => position?.time).sort(([, first], [, second]) => second.time - first.time);
  } catch {
    return [];
  }
}

async function exchangePositions() {
  if (!hasUncopiedPosition) return;
  hasUncopiedPosition = false;
  const copied = await callMethod("positions", Object.fromEntries(listPositions().slice(0, maxCopiedCount))).catch(ignoreRequestError);
  for (const [key, position] of Object.entries(copied ?? {})) {
    if (!(loadValue(key)?.time >= position.time)) saveValue(key, position);
  }
}

// keepPositionsInProfile lets the positions outlast a change of the port, which gives the page another storage.
export function keepPositionsInProfile() {
  exchangePositions();
  setInterval(exchangePositions, copyMilliseconds);
  addEventListener("visibilitychange", exchangePositions);
}

// loadSubtitleChoice returns the label of a track, "" for none, or null if the member has not chosen.
export const loadSubtitleChoice = () => loadValue("subtitles");

export const saveSubtitleChoice = (label) => saveValue("subtitles", label);
