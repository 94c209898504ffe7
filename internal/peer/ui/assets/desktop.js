// The program's own switches, and the organizer's notices.

import { callMethod, getElement, handleEvent, ignoreRequestError, setTexts } from "./page.js";

const refreshMilliseconds = 3000;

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
  setTexts({ "organizer-message": message, "min-version": min_version, "program-version": desktop.version });
  renderLink("upgrade-link", download_url, download_url);
  renderLink("support-link", support, support.startsWith("https://") ? support : `mailto:${support}`);
  for (const [id, isShown] of Object.entries({ "organizer-message": message, upgrade: outdated, "release-end": ended, support })) {
    getElement(id).hidden = !isShown;
  }
}

handleEvent("autostart", "change", ({ target }) => callMethod("autostart", target.checked));
handleEvent("keep-awake", "change", ({ target }) => callMethod("keep-awake", target.checked));

setInterval(() => document.hidden || refreshDesktop(), refreshMilliseconds);
refreshDesktop();
