// The view of a member that has joined. The program decides what it says, in outlook.go.

import { formatCount, formatDuration, formatRate, formatSize, formatTime } from "./format.js";
import { createElement, getElement, setTexts } from "./page.js";

function describeBroadcast({ on_air: isOnAir, message, ceremony }) {
  const seconds = (ceremony?.start ?? 0) - Date.now() / 1000;
  if (seconds > 0) {
    const advice = ceremony.reserved ? "This device will connect ahead of it." : "Open the player to connect ahead of it.";
    return `${ceremony.title || "A live broadcast"} starts in ${formatDuration(seconds)}, on ${formatTime(1000 * ceremony.start)}. ${advice}`;
  }
  return isOnAir ? message || "A live broadcast has started." : "The player starts by itself when a live broadcast does, and can test your upload speed.";
}

const FINISHED_STATES = ["complete", "partial", "preloaded"];

function createPackRow({ name, state, deadline, held_bytes, carried_bytes, total_bytes, skipped_bytes }) {
  const isFinished = FINISHED_STATES.includes(state);
  const amount = `${formatSize(held_bytes + carried_bytes)} of ${formatSize(total_bytes - skipped_bytes)}`;
  const row = createElement("li", { className: "row" });
  row.append(
    createElement("strong", { className: "grow", textContent: name || "Main pack" }),
    createElement("span", { className: "muted", textContent: isFinished ? amount : `${amount}, due ${formatTime(deadline)}` }),
    createElement("span", { className: `tag ${isFinished ? "good" : ""}`, textContent: state }),
  );
  return row;
}

export function renderProgress(status) {
  const { peer, settings, outlook } = status;
  const isFinished = FINISHED_STATES.includes(peer.state);
  const { moving, unavailable } = peer.output;
  const isAmountKnown = peer.total_bytes > 0 && !moving && !unavailable;
  const { share, tone } = outlook;
  const { taken_down_bytes = 0, remaining_seconds, total_remaining_seconds = remaining_seconds } = peer;
  const describeOmission = (byteCount, reason) => (byteCount ? `, ${formatSize(byteCount)} ${reason}` : "");
  const skipped = describeOmission(peer.skipped_bytes - taken_down_bytes, "skipped") + describeOmission(taken_down_bytes, "taken down");
  const due = `due ${formatTime(peer.deadline)}`;
  setTexts({
    title: peer.name ?? "Your download",
    percent: share === null ? "–" : `${Math.floor(100 * share)}%`,
    state: moving ? "moving" : peer.state,
    amount: isAmountKnown ? outlook.edition_amount || `${formatSize(peer.held_bytes + peer.carried_bytes)} of ${formatSize(peer.total_bytes - peer.skipped_bytes)}${skipped}` : "",
    outlook: outlook.message,
    embargo: outlook.embargo,
    "edition-message": outlook.edition,
    takedown: outlook.takedown,
    locked: outlook.locked_files,
    edited: outlook.edited_files,
    donations: outlook.donations,
    "correction-message": outlook.correction,
    pause: settings.paused ? "Resume" : "Pause",
    remaining: total_remaining_seconds ? formatDuration(total_remaining_seconds) : "–",
    deadline: remaining_seconds && total_remaining_seconds > remaining_seconds ? `for all packs; ${formatDuration(remaining_seconds)} for what is ${due}` : due,
    rate: formatRate(peer.download_rate),
    partners: `trading with ${formatCount(peer.partners, "member")}`,
    sent: formatSize(peer.sent_bytes),
    finished: isAmountKnown ? `${peer.finished_files.toLocaleString()} of ${formatCount(peer.files, "file")} finished` : "Files",
    output: moving || unavailable || outlook.condition === "move-failed" ? "" : `Saved in ${settings.output_directory}`,
    "live-message": describeBroadcast(peer.live),
    watch: peer.live.on_air ? "Watch live" : "Open the live player",
  });
  getElement("packs").replaceChildren(...(peer.packs ?? []).map(createPackRow));
  getElement("edition").hidden = !peer.editions;
  for (const input of getElement("edition-choices").querySelectorAll("input")) input.checked = input.value === peer.editions?.[0].choice;
  getElement("state").className = `tag sentence ${tone}`;
  getElement("outlook").className = `notice ${tone}`;
  Object.assign(getElement("bar"), { value: share ?? 0, className: isFinished ? "good" : "" });
  getElement("pause").hidden = isFinished && !settings.paused || outlook.condition === "outdated";
  getElement("actions").hidden = Boolean(unavailable);
  getElement("takedown-actions").hidden = !peer.taken_down_copies;
  getElement("delete-copies").value = JSON.stringify(peer.taken_down_copies ?? []);
  getElement("absent-actions").hidden = !peer.absent_directories || Boolean(peer.taken_down_copies ?? peer.unsearched_directories);
  getElement("forget-directories").value = JSON.stringify(peer.absent_directories ?? []);
  getElement("unavailable-actions").hidden = !unavailable;
  getElement("files").hidden = Boolean(moving || unavailable);
  getElement("correction").hidden = !outlook.correction;
  getElement("rates").hidden = peer.state !== "downloading";
  getElement("live").hidden = !peer.live.player_url;
  getElement("live").classList.toggle("off-air", !peer.live.on_air);
  getElement("watch").classList.toggle("primary", Boolean(peer.live.on_air));
  getElement("on-air").hidden = !peer.live.on_air;
  getElement("watch").href = peer.live.player_url;
}
