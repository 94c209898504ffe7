// Shows the viewer's status, and connects the page's controls.

import { connectReservation, renderCeremony } from "./ceremony.js";
import { connectControls } from "./controls.js";
import { Playback } from "./playback.js";
import { Schedule } from "./schedule.js";

const POLL_INTERVAL_MS = 500;
const STATUS_TIMEOUT_MS = 3000;
const FREEZE_TIMEOUT_MS = 1500;
const STATES = {
  waiting: { label: "Waiting", tone: "" },
  buffering: { label: "Buffering", tone: "active" },
  playing: { label: "Live", tone: "good" },
  paused: { label: "Paused", tone: "" },
  interrupted: { label: "Interrupted", tone: "error" },
  too_slow: { label: "Connection too slow", tone: "error" },
  ended: { label: "Ended", tone: "" },
  unresponsive: { label: "Not responding", tone: "error" },
  stopped: { label: "Not running", tone: "error" },
};
const STATES_AHEAD_OF_PICTURE = ["waiting", "buffering", "interrupted", "ended"];

const getElement = (id) => document.getElementById(id);
const video = getElement("video");
const schedule = new Schedule();
const playback = new Playback(video, schedule, requestStatus);
// A video in fullscreen hides the page, but shows its own text tracks.
const messageTrack = video.addTextTrack("captions", "Pollen messages");
let pollTimer = null; // null during a poll
let stopCause = "";
let hasShownStream = false;
let lastProgress = { position: 0, time: -Infinity };

async function fetchStatus() {
  try {
    const response = await fetch(`status.json?shown=${schedule.lastShownNumber}`, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });
    const status = await response.json();
    stopCause = status.state === "stopped" ? status.message : "";
    if (response.ok) {
      return status;
    }
  } catch (error) {
    if (error.name === "TimeoutError") {
      return { state: "unresponsive", message: "Pollen is not responding. If this lasts, restart it." };
    }
  }
  return { state: "stopped", message: stopCause ? `Pollen has stopped: ${stopCause}.` : "Pollen is not running on this device. Start it again to continue." };
}

// The picture is a deadline behind the viewer's status, so the state follows the picture.
function applyVideoState(status) {
  if (playback.isUnsupported) {
    return { ...status, state: "interrupted", message: "This browser cannot play the stream. Open the address below in another player." };
  }
  if (video.currentTime !== lastProgress.position && !video.paused) {
    [lastProgress, hasShownStream] = [{ position: video.currentTime, time: performance.now() }, true];
  }
  const isMoving = !video.paused && performance.now() - lastProgress.time < FREEZE_TIMEOUT_MS;
  if (isMoving && STATES_AHEAD_OF_PICTURE.includes(status.state) || ["ended", "waiting"].includes(status.state) && playback.hasSegmentsLeft) {
    status = { ...status, state: "playing", message: "" };
  }
  hasShownStream &&= !["ended", "waiting"].includes(status.state);
  if (status.state !== "playing" || isMoving) {
    return status;
  }
  if (playback.isPausedByUser) {
    return { ...status, state: "paused" };
  }
  return { ...status, state: "buffering", message: hasShownStream ? "Playback resumes in a few seconds, after a gap in the stream." : "Playback starts in a few seconds." };
}

function showFullscreenMessage(text) {
  messageTrack.mode = text && document.fullscreenElement ? "showing" : "hidden";
  if (messageTrack.cues[0]?.text !== text) {
    [...messageTrack.cues].forEach((cue) => messageTrack.removeCue(cue));
    messageTrack.addCue(Object.assign(new VTTCue(0, Number.MAX_SAFE_INTEGER, text), { line: 0 }));
  }
}

function renderStatus(status) {
  const { label, tone } = STATES[status.state] ?? STATES.waiting;
  Object.assign(getElement("state"), { textContent: label, className: `tag ${tone}` });
  Object.assign(getElement("notice"), { className: `notice ${tone}`, hidden: !status.message });
  if (getElement("notice").textContent !== status.message) {
    getElement("notice").textContent = status.message; // A screen reader announces every assignment.
  }
  getElement("screen").classList.toggle("still", video.paused);
  getElement("unmute").hidden = !video.muted && (!video.paused || navigator.userActivation?.hasBeenActive !== false);
  getElement("pause").textContent = playback.isPausedByUser ? "Play" : "Pause";
  showFullscreenMessage(status.state === "playing" ? "" : status.message);
  if (status.playlist) {
    getElement("counts").textContent = [
      `Segments on time: ${status.on_time_count}`,
      `Missed: ${status.missed_count}`,
      status.interruption_count > 0 && `Interruptions of unknown length: ${status.interruption_count}`,
      status.joined_late && "Joined after the start",
      `Partners: ${status.partner_count}`,
    ].filter(Boolean).join(" · ");
  }
}

// A report that fails stays queued for the next poll.
async function reportSkips() {
  while (schedule.skips.length > 0) {
    const request = { method: "POST", body: new URLSearchParams(schedule.skips[0]), signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) };
    if (!await fetch("skipped", request).then((response) => response.ok, () => false)) {
      return;
    }
    schedule.skips.shift();
  }
}

function requestStatus() {
  if (pollTimer !== null) {
    clearTimeout(pollTimer);
    pollStatus();
  }
}

async function pollStatus() {
  pollTimer = null;
  const requestTime = performance.now();
  const [status] = await Promise.all([fetchStatus(), reportSkips()]);
  pollTimer = setTimeout(pollStatus, POLL_INTERVAL_MS);
  playback.update(status.playlist, (performance.now() - requestTime) / 1000);
  renderStatus(applyVideoState(status));
  renderCeremony(status);
}

async function testUplink() {
  const [button, result] = [getElement("uplink-test"), getElement("uplink-result")];
  [button.disabled, result.textContent] = [true, "Testing…"];
  const text = await fetch("uplink-test", { method: "POST" }).then((response) => response.text()).catch(() => "Pollen is not running.");
  [button.disabled, result.textContent] = [false, text];
}

getElement("playlist").textContent = new URL("buffered.m3u8", location.href).href;
getElement("uplink-test").addEventListener("click", testUplink);
connectControls(video, playback, messageTrack);
connectReservation();
pollStatus();
