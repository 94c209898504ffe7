import "./desktop.js";
import { parseDecimal } from "./format.js";
import { refreshLibrary } from "./library.js";
import { callMethod, getElement, handleEvent, isViewShown, setTexts, showView } from "./page.js";
import { renderProgress } from "./progress.js";
import { showLocationView } from "./setup.js";

const refreshMilliseconds = 1000;
// A report of "complete" costs the program one stat call for each file.
const completeRefreshMilliseconds = 5000;
const bytesPerMegabit = 125_000;

let settings;
let nextRefreshTime = 0;
let listedProgress;

async function refreshStatus() {
  const status = await callMethod("status").catch(() => null);
  if (!status) return showView("stopped");
  if (isViewShown("invitation") || isViewShown("setup")) return;
  settings = status.settings;
  if (!settings.state_name) return showView("invitation");
  if (!isViewShown("progress")) {
    getElement("limit").value = settings.upload_limit / bytesPerMegabit || "";
    getElement("hours").value = settings.online_hours ?? "";
    getElement("port-search").checked = !settings.no_port_search;
    getElement("directory").value = settings.output_directory;
    getElement("cancel").hidden = false;
  }
  renderProgress(status);
  showView("progress");
  const { state, version, held_bytes, finished_files, skipped_files } = status.peer;
  const progress = [state, version, held_bytes, finished_files, skipped_files].join();
  nextRefreshTime = state === "complete" ? performance.now() + completeRefreshMilliseconds : 0;
  if (progress !== listedProgress) listedProgress = await refreshLibrary().then(() => progress, () => null); // The status names the cause.
}

async function changePreferences(change) {
  await callMethod("preferences", change);
  await refreshStatus();
}

handleEvent("pause", "click", () => changePreferences({ paused: !settings.paused }));
handleEvent("settings", "submit", async () => {
  setTexts({ "limit-saved": "" });
  const limit = parseDecimal(getElement("limit").value);
  await changePreferences({ upload_limit: limit * bytesPerMegabit });
  setTexts({ "limit-saved": limit ? `Saved: ${limit} Mbit/s` : "Saved: no limit" });
});
handleEvent("hours-form", "submit", async () => {
  setTexts({ "hours-saved": "" });
  await changePreferences({ online_hours: getElement("hours").value });
  setTexts({ "hours-saved": `Saved: ${settings.online_hours ?? "always"}` });
});
handleEvent("port-search", "change", ({ target }) => changePreferences({ no_port_search: !target.checked }));
handleEvent("open", "click", () => callMethod("open"));
handleEvent("change", "click", () => showView("invitation"));
handleEvent("move", "click", showLocationView);
handleEvent("locate", "click", showLocationView);
handleEvent("download-again", "click", () => getElement("reset").showModal());
handleEvent("confirm-reset", "click", () => callMethod("download-again"));
// The program may exit before it answers.
handleEvent("quit", "click", () => callMethod("quit").catch(() => {}).then(refreshStatus));

setInterval(() => document.hidden || performance.now() < nextRefreshTime || refreshStatus(), refreshMilliseconds);
document.addEventListener("visibilitychange", refreshStatus);
refreshStatus();
