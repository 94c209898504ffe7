import { followRestart } from "./desktop.js";
import { parseRate } from "./format.js";
import { refreshLibrary } from "./library.js";
import { setPlayerURL } from "./member_films.js";
import { callMethod, getElement, handleEvent, ignoreRequestError, isViewShown, RequestError, setTexts, showView } from "./page.js";
import { renderProgress } from "./progress.js";
import { renderProxy } from "./proxy.js";
import { markRemote, showLogin } from "./remote.js";
import { showLocationView, showOffer } from "./setup.js";

const refreshMilliseconds = 1000;
// A report of "complete" costs the program one stat call for each file.
const completeRefreshMilliseconds = 5000;
const bytesPerMegabit = 125_000;
const unauthorizedStatus = 401;
const forbiddenStatus = 403;

let settings;
let nextRefreshTime = 0;
let listedProgress;

async function refreshStatus() {
  const status = await callMethod("status").catch((error) => ignoreRequestError(error) ?? error);
  if (status instanceof RequestError) {
    if (status.status === unauthorizedStatus) return showLogin();
    if (status.status === forbiddenStatus) await followRestart();
    setTexts({ "stopped-title": status.status === forbiddenStatus ? "This page is from an earlier start of Pollen" : "Pollen is not running" });
    return showView("stopped");
  }
  if (status.remote) markRemote();
  renderProxy(status.proxy);
  if (isViewShown("invitation") || isViewShown("setup")) return;
  const previous = isViewShown("progress") ? settings : undefined;
  settings = status.settings;
  if (!settings.state_name) return showView("invitation");
  // Another tab may have changed a setting. A field whose setting is unchanged keeps what is being typed.
  const isChanged = (name) => !previous || previous[name] !== settings[name];
  if (isChanged("upload_limit")) getElement("limit").value = settings.upload_limit / bytesPerMegabit || "";
  if (isChanged("online_hours")) getElement("hours").value = settings.online_hours ?? "";
  if (isChanged("no_donation")) getElement("donation").checked = !settings.no_donation;
  if (isChanged("no_port_search")) getElement("port-search").checked = !settings.no_port_search;
  if (isChanged("output_directory")) getElement("directory").value = settings.output_directory;
  getElement("cancel").hidden = false;
  // Only the first invitation sets start at login. It is a setting from then on.
  getElement("setup-option").hidden = true;
  getElement("setup-autostart").checked = false;
  renderProgress(status);
  showView("progress");
  setPlayerURL(status.stopped_player_url ?? status.peer.live.player_url, status.player_path);
  const { state, version, held_bytes, finished_files, skipped_files, taken_down_files, embargo, packs, editions } = status.peer;
  const progress = JSON.stringify([state, version, held_bytes, finished_files, skipped_files, taken_down_files, embargo, packs, editions]);
  nextRefreshTime = state === "complete" ? performance.now() + completeRefreshMilliseconds : 0;
  // The status names the cause of a failed request.
  if (progress !== listedProgress) listedProgress = await refreshLibrary().then(() => progress, ignoreRequestError);
}

async function changePreferences(change) {
  await callMethod("preferences", change);
  await refreshStatus();
}

handleEvent("pause", "click", () => changePreferences({ paused: !settings.paused }));
handleEvent("settings", "submit", async () => {
  setTexts({ "limit-saved": "" });
  const limit = parseRate(getElement("limit").value);
  await changePreferences({ upload_limit: limit * bytesPerMegabit });
  setTexts({ "limit-saved": limit ? `Saved: ${limit} Mbit/s` : "Saved: no limit" });
}, "limit-error");
handleEvent("hours-form", "submit", async () => {
  setTexts({ "hours-saved": "" });
  await changePreferences({ online_hours: getElement("hours").value });
  setTexts({ "hours-saved": `Saved: ${settings.online_hours ?? "always"}` });
}, "hours-error");
handleEvent("donation", "change", ({ target }) => changePreferences({ no_donation: !target.checked }));
handleEvent("port-search", "change", ({ target }) => changePreferences({ no_port_search: !target.checked }));
handleEvent("edition-choices", "change", ({ target }) => callMethod("edition", { choice: target.value }));
handleEvent("open", "click", () => callMethod("open"));
handleEvent("change", "click", () => showView("invitation"));
handleEvent("move", "click", () => showLocationView("location"));
handleEvent("locate", "click", () => showLocationView("locate"));
for (const name of ["delete-copies", "forget-directories"]) {
  handleEvent(name, "click", ({ target }) => callMethod(name, { paths: JSON.parse(target.value) }));
}
handleEvent("download-again", "click", () => getElement("reset").showModal());
handleEvent("confirm-reset", "click", () => callMethod("download-again"));
// The program may exit before it answers.
handleEvent("quit", "click", () => callMethod("quit").catch(ignoreRequestError).then(refreshStatus));

setInterval(() => document.hidden || performance.now() < nextRefreshTime || refreshStatus(), refreshMilliseconds);
document.addEventListener("visibilitychange", refreshStatus);
refreshStatus().then(showOffer);
