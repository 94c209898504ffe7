// The page on another computer, which gets its token for a password.

import { callMethod, getElement, handleEvent, showView } from "./page.js";

export function showLogin() {
  getElement("unencrypted").hidden = location.protocol === "https:";
  showView("login");
}

// markRemote hides the controls that act on the desktop of the computer that runs Pollen.
export function markRemote() {
  document.documentElement.classList.add("remote");
  getElement("setup-autostart").checked = false;
}

handleEvent("login-view", "submit", async () => {
  location.hash = await callMethod("login", getElement("password").value);
  location.reload();
});
