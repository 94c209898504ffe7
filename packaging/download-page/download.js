// Passes the fragment to the installed program, which checks it. The page makes no request with it.

"use strict";

const getElement = (id) => document.getElementById(id);

function renderInvitation() {
  const invitation = location.hash.slice(1);
  getElement("present").hidden = !invitation;
  getElement("absent").hidden = Boolean(invitation);
  getElement("open").href = `pollen:${encodeURIComponent(invitation)}`;
  getElement("invitation").value = invitation;
}

// The user agent only highlights a download. All of them stay visible.
function highlightDownload() {
  const patterns = { phone: /Android|iPhone|iPad/, windows: /Windows/, macos: /Macintosh/, linux: /Linux/ };
  const system = Object.keys(patterns).find((name) => patterns[name].test(navigator.userAgent));
  getElement("phone").hidden = system !== "phone";
  document.querySelector(`[data-system="${system}"] a`)?.classList.add("primary");
}

getElement("copy").addEventListener("click", async () => {
  getElement("invitation").select();
  try {
    await navigator.clipboard.writeText(getElement("invitation").value);
    getElement("copied").value = "Copied";
  } catch {
    getElement("copied").value = "Copy the selected text";
  }
});
addEventListener("hashchange", renderInvitation);
renderInvitation();
highlightDownload();
