import { refreshLibrary } from "./library.js";
import { callMethod, getElement, handleEvent, isViewShown, showView } from "./page.js";
import { renderProgress } from "./progress.js";
import { showLocationView } from "./setup.js";

const refreshMilliseconds = 1000;
const bytesPerMegabit = 125_000;

let settings;

async function refreshStatus() {
  const status = await callMethod("status").catch(() => null);
  if (!status) return showView("stopped");
  if (isViewShown("invitation") || isViewShown("setup")) return;
  settings = status.settings;
  if (!settings.state_name) return showView("invitation");
  if (!isViewShown("progress")) {
    getElement("limit").value = settings.upload_limit / bytesPerMegabit || "";
    getElement("hours").value = settings.online_hours ?? "";
    getElement("autostart").checked = status.starts_at_login;
    getElement("directory").value = settings.output_directory;
    getElement("cancel").hidden = false;
  }
  renderProgress(status);
  showView("progress");
  await refreshLibrary().catch(() => {}); // The status names the cause.
}

async function changePreferences(change) {
  await callMethod("preferences", { ...settings, ...change });
  await refreshStatus();
}

handleEvent("pause", "click", () => changePreferences({ paused: !settings.paused }));
handleEvent("settings", "submit", () => changePreferences({
  upload_limit: getElement("limit").value * bytesPerMegabit,
  online_hours: getElement("hours").value,
}));
handleEvent("autostart", "change", ({ target }) => callMethod("autostart", target.checked));
handleEvent("open", "click", () => callMethod("open"));
handleEvent("change", "click", () => showView("invitation"));
handleEvent("move", "click", showLocationView);
handleEvent("locate", "click", showLocationView);
handleEvent("download-again", "click", () => callMethod("download-again"));
// The program may exit before it answers.
handleEvent("quit", "click", () => callMethod("quit").catch(() => {}).then(refreshStatus));

setInterval(refreshStatus, refreshMilliseconds);
refreshStatus();
