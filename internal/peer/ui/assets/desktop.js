// The program's own switches, and the organizer's notices.

import { callMethod, fetchJSON, getElement, handleEvent, ignoreRequestError, setTexts } from "./page.js";

const refreshMilliseconds = 3000;

let successors;

// followRestart loads the page of the build that has replaced this one, once the server has shown that it is that build.
export async function followRestart() {
  const shownProof = successors && await fetchJSON("/token-proof").catch(ignoreRequestError);
  const successor = successors?.find(({ proof }) => proof === shownProof);
  if (!successor) return;
  location.hash = successor.token;
  location.reload();
}

function renderLink(id, text, url) {
  setTexts({ [id]: text });
  getElement(id).href = url;
}

async function refreshDesktop() {
  const desktop = await callMethod("desktop").catch(ignoreRequestError);
  if (!desktop) return;
  const { message = "", support = "", download_url = "", min_version = "", outdated, ended } = desktop.notice;
  getElement("autostart").checked = desktop.starts_at_login;
  getElement("autostart").disabled = Boolean(ended);
  getElement("keep-awake").checked = desktop.keeps_awake;
  successors = desktop.successors;
  getElement("auto-update").checked = desktop.update_mode === "automatic";
  getElement("auto-update-option").hidden = !["automatic", "off"].includes(desktop.update_mode);
  setTexts({ "program-state": desktop.update_text, "update-notice": desktop.update_notice ? desktop.update_text : "" });
  setTexts({ "organizer-message": message, "min-version": min_version, "program-version": desktop.version });
  renderLink("upgrade-link", download_url, download_url);
  renderLink("support-link", support, support.startsWith("https://") ? support : `mailto:${support}`);
  for (const [id, isShown] of Object.entries({ "organizer-message": message, upgrade: outdated, "release-end": ended, support })) {
    getElement(id).hidden = !isShown;
  }
}

handleEvent("autostart", "change", ({ target }) => callMethod("autostart", target.checked));
handleEvent("keep-awake", "change", ({ target }) => callMethod("keep-awake", target.checked));
handleEvent("auto-update", "change", ({ target }) => callMethod("auto-update", target.checked).finally(refreshDesktop));

setInterval(() => document.hidden || refreshDesktop(), refreshMilliseconds);
refreshDesktop();
