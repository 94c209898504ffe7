// Where each film was stopped, and the choice of subtitles. They stay in this browser, which can deny access to its storage.

const minSeconds = 1;
// A film that was stopped in its last part, the credits, starts again from the beginning.
const finishedShare = 0.97;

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

// loadPosition returns seconds, which are zero for a film that is new or finished, and the share that was seen.
export const loadPosition = (id) => loadValue(`position-${id}`) ?? { seconds: 0, share: 0 };

export function savePosition(id, seconds, duration) {
  const share = seconds / duration || 0;
  if (share >= finishedShare) saveValue(`position-${id}`, { seconds: 0, share: 1 });
  else if (seconds >= minSeconds) saveValue(`position-${id}`, { seconds, share });
}

// loadSubtitleChoice returns the label of a track, "" for none, or null if the member has not chosen.
export const loadSubtitleChoice = () => loadValue("subtitles");

export const saveSubtitleChoice = (label) => saveValue("subtitles", label);
