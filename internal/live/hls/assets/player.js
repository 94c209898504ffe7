// Plays the viewer's playlist and shows its status.

const POLL_INTERVAL_MS = 1000;
const STATES = {
  waiting: { label: "Waiting", tone: "" },
  buffering: { label: "Buffering", tone: "active" },
  playing: { label: "Live", tone: "good" },
  interrupted: { label: "Interrupted", tone: "error" },
  too_slow: { label: "Upload too slow", tone: "error" },
  ended: { label: "Ended", tone: "" },
  offline: { label: "Not running", tone: "error" },
};

const video = document.getElementById("video");
const playlistUrl = new URL("live.m3u8", location.href).href;
let player = null;
let isAttached = false;
let formatId = null; // of the playlist that was attached last

function attachPlayer(playlist) {
  isAttached = true;
  formatId = playlist.format_id;
  player?.destroy();
  if (Hls.isSupported()) {
    player = new Hls({ backBufferLength: 30 });
    player.on(Hls.Events.ERROR, (_, error) => { isAttached &&= !error.fatal; });
    player.loadSource(playlistUrl);
    player.attachMedia(video);
  } else {
    video.src = playlistUrl;
  }
}

// Browsers refuse to start with sound before the first click on a page.
async function startPlayback() {
  try {
    await video.play();
  } catch (error) {
    if (error.name === "NotAllowedError" && !video.muted) {
      video.muted = true;
      await startPlayback();
    }
  }
}

function renderStatus(status) {
  const { label, tone } = STATES[status.state] ?? STATES.waiting;
  Object.assign(document.getElementById("state"), { textContent: label, className: `tag ${tone}` });
  Object.assign(document.getElementById("notice"), { textContent: status.message, className: `notice ${tone}`, hidden: !status.message });
  if (status.state !== "offline") {
    document.getElementById("counts").textContent =
      `Segments on time: ${status.on_time_count} · Missed: ${status.missed_count} · Partners: ${status.partner_count}`;
  }
}

async function fetchStatus() {
  try {
    return await (await fetch("status.json")).json();
  } catch {
    return { state: "offline", message: "Pollen is not running on this device. Start it again to continue." };
  }
}

function updatePlayer({ state, playlist }) {
  if (state === "playing") {
    isAttached &&= playlist.format_id === formatId;
    if (!isAttached && playlist.buffered) {
      attachPlayer(playlist);
    }
  } else if (state === "ended" || state === "offline") {
    if (playlist?.buffered && playlist.format_id !== formatId) {
      attachPlayer(playlist);
    }
    isAttached = false; // What is buffered plays on; a later stream needs a new player.
  }
}

async function pollStatus() {
  const status = await fetchStatus();
  updatePlayer(status);
  const isBuffering = status.state === "playing" && !isAttached;
  renderStatus(isBuffering ? { ...status, state: "buffering", message: "Playback starts in a few seconds." } : status);
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

document.getElementById("playlist").textContent = new URL("buffered.m3u8", location.href).href;
video.addEventListener("loadedmetadata", startPlayback);
video.addEventListener("error", () => { isAttached = false; });
pollStatus();
