// The proxy setting. It is shown before joining too, because the invitation is checked at a server.

import { callMethod, getElement, handleEvent, setTexts } from "./page.js";

let shownSetting;

// renderProxy keeps what is being typed while the setting is unchanged.
export function renderProxy(proxy) {
  if (JSON.stringify(proxy) === shownSetting) return;
  shownSetting = JSON.stringify(proxy);
  getElement("proxy-address").value = proxy.address;
  getElement("proxy-user").value = proxy.user;
  getElement("proxy-password").placeholder = proxy.user ? "Password, if it has changed" : "Password";
  if (proxy.address) getElement("proxy-panel").open = true;
}

handleEvent("proxy-form", "submit", async () => {
  setTexts({ "proxy-saved": "" });
  const [address, user, password] = ["address", "user", "password"].map((name) => getElement(`proxy-${name}`).value);
  await callMethod("proxy", { address, user, password });
  getElement("proxy-password").value = "";
  setTexts({ "proxy-saved": "Saved" });
});
