// The view of a member that has joined.

import { formatCount, formatDuration, formatRate, formatSize, formatTime } from "./format.js";
import { getElement, setTexts } from "./page.js";

// describeOutlook returns a colour class, and whether the download will finish
// on time or what to do about it.
function describeOutlook({ peer, settings, late, required_rate }) {
  if (peer.incompatible) return ["error", `Cannot connect: ${peer.cause}.`];
  if (peer.output.moving) return ["active", "Moving your files to the new location. Keep both drives connected."];
  if (peer.output.unavailable) return ["error", `Pollen cannot find your files: ${peer.cause}. Nothing is downloaded again unless you choose that.`];
  if (peer.state === "unconfirmed") {
    return ["active", "All files are here and checked. Pollen has not yet reached the organizer's server to ask for a newer version."];
  }
  if (peer.state === "complete") return ["good", "All files are here, and every one has been checked."];
  if (peer.state === "partial") {
    const history = peer.was_complete ? "You had all files, and have since" : "The files that you chose are here and checked. You have";
    return ["good", `${history} skipped or removed ${formatCount(peer.skipped_files, "file")}.`];
  }
  if (peer.state === "verifying") return ["active", "Checking your files."];
  if (peer.state === "stopped") return ["error", peer.cause ? `Stopped: ${peer.cause}.` : ""];
  if (peer.cause === "paused by user") return ["active", "Paused. Choose Resume to continue."];
  if (peer.cause) return [peer.state === "paused" ? "error" : "active", `No progress: ${peer.cause}. Pollen keeps trying by itself.`];
  if (!required_rate) return ["active", "The deadline has passed. The download continues."];
  const requirement = `To finish by ${formatTime(peer.deadline)} you need ${formatRate(required_rate)} of upload.`;
  if (settings.upload_limit && settings.upload_limit < required_rate) {
    return ["error", `${requirement} Raise or remove your upload limit below.`];
  }
  if (late && peer.offline_seconds) return ["error", `${requirement} Leave this computer on for more hours, and enter them below.`];
  if (late) {
    return ["error", `Too slow at the moment. ${requirement} Stop other uploads, use a network cable, or move to a faster connection.`];
  }
  if (!peer.remaining_seconds) return ["active", "Measuring your speed."];
  return ["good", "On time. Keep this computer switched on and connected."];
}

export function renderProgress(status) {
  const { peer, settings } = status;
  const isComplete = peer.state === "complete";
  const { moving, moved_share = 0, unavailable } = peer.output;
  const isAmountKnown = peer.total_bytes > 0 && !moving && !unavailable;
  const share = moving ? moved_share : peer.held_bytes / Math.max(peer.total_bytes, 1);
  const [tone, outlook] = describeOutlook(status);
  const skipped = peer.skipped_bytes ? `, ${formatSize(peer.skipped_bytes)} skipped` : "";
  setTexts({
    title: peer.name ?? "Your download",
    percent: isAmountKnown || moving ? `${Math.floor(100 * share)}%` : "–",
    state: moving ? "moving" : peer.state,
    amount: isAmountKnown ? `${formatSize(peer.held_bytes)} of ${formatSize(peer.total_bytes)}${skipped}` : "",
    outlook,
    pause: settings.paused ? "Resume" : "Pause",
    remaining: peer.remaining_seconds ? formatDuration(peer.remaining_seconds) : "–",
    deadline: `due ${formatTime(peer.deadline)}`,
    rate: formatRate(peer.download_rate),
    partners: `trading with ${formatCount(peer.partners, "member")}`,
    sent: formatSize(peer.sent_bytes),
    finished: isAmountKnown ? `${peer.finished_files.toLocaleString()} of ${formatCount(peer.files, "file")} finished` : "Files",
    output: `Saved in ${settings.output_directory}`,
    "live-message": peer.live.message || "A live broadcast has started.",
  });
  getElement("state").className = `tag sentence ${tone}`;
  getElement("outlook").className = `notice ${tone}`;
  Object.assign(getElement("bar"), { value: share, className: isComplete ? "good" : "" });
  getElement("pause").hidden = (isComplete || peer.state === "partial") && !settings.paused;
  getElement("actions").hidden = Boolean(unavailable);
  getElement("unavailable-actions").hidden = !unavailable;
  getElement("files").hidden = !isAmountKnown;
  getElement("rates").hidden = peer.state !== "downloading";
  getElement("live").hidden = !peer.live.on_air;
  getElement("watch").href = peer.live.player_url;
}
