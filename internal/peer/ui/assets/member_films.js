// The library on the member's own page, which can also choose films and share them with other devices.

import { mountFilms } from "./films.js";
import { formatSize } from "./format.js";
import { callMethod, createElement, getElement, handleEvent, ignoreRequestError, isViewShown, setTexts } from "./page.js";
import { keepPositionsInProfile } from "./positions.js";

const refreshMilliseconds = 2000;
// That many IDs fit in one request.
const batchSize = 5000;

// The page makes its own requests below libraryURL, whose token ends with the program. That of playerURL lasts, for other players.
let playerURL = "";
let libraryURL = "";
let choices = [];
let availableBytes = null;
// The size of the download for which the chooser was last considered.
let checkedBytes = 0;

async function setPreference(ids, preference) {
  for (let start = 0; start < ids.length; start += batchSize) await callMethod("film-preference", { ids: ids.slice(start, start + batchSize), preference });
}

const sumMissingBytes = (parts) => parts.reduce((sum, { missing_bytes }) => sum + missing_bytes, 0);

function listChosen() {
  const boxes = getElement("fit-list").querySelectorAll("input");
  return choices.filter((_, index) => boxes[index].checked);
}

function renderTotal() {
  const chosenBytes = sumMissingBytes(listChosen());
  const excess = availableBytes === null ? 0 : chosenBytes - availableBytes;
  const space = availableBytes === null ? "" : ` of ${formatSize(availableBytes)}`;
  setTexts({ "fit-total": `${formatSize(chosenBytes)}${space} chosen${excess > 0 ? `, which is ${formatSize(excess)} too much` : ""}` });
  Object.assign(getElement("fit-bar"), { value: chosenBytes / Math.max(availableBytes, 1), className: excess > 0 ? "error" : "good", hidden: availableBytes === null });
  getElement("fit-apply").disabled = excess > 0;
}

// showChooser selects the films that the member has not skipped, in their order, as far as they fit. An open chooser keeps its selection.
function showChooser(result) {
  const isChosenByID = new Map(getElement("fit").hidden ? [] : [...choices.map(({ id }) => [id, false]), ...listChosen().map(({ id }) => [id, true])]);
  [choices, availableBytes] = [result.choices ?? [], result.available_bytes];
  let remainingBytes = availableBytes ?? Infinity;
  const rows = document.createDocumentFragment();
  for (const { id, title, missing_bytes, skipped } of choices) {
    const checked = isChosenByID.get(id) ?? (!skipped && missing_bytes <= remainingBytes);
    remainingBytes -= checked ? missing_bytes : 0;
    rows.appendChild(createElement("label", { className: "option row" })).append(createElement("input", { type: "checkbox", checked }),
      createElement("span", { className: "grow", textContent: title }), createElement("span", { className: "muted", textContent: formatSize(missing_bytes) }));
  }
  getElement("fit-list").replaceChildren(rows);
  getElement("fit").hidden = false;
  renderTotal();
}

// offerChoice shows the chooser if the download has grown beyond the free space.
async function offerChoice({ missing_bytes, film_count }) {
  getElement("fit-open").hidden = missing_bytes === 0 && !getElement("film-grid").querySelector('[data-state="skipped"]');
  const hasGrown = missing_bytes > checkedBytes;
  // An open chooser follows the download, but replaces no row under the pointer or the focus.
  if (missing_bytes < checkedBytes && !getElement("fit").hidden) {
    const result = await callMethod("film-choices").catch(ignoreRequestError);
    if (!result || getElement("fit").hidden || getElement("fit-list").matches(":hover, :focus-within")) return;
    showChooser(result);
  }
  checkedBytes = missing_bytes;
  const result = hasGrown && film_count > 0 && await callMethod("film-choices").catch(ignoreRequestError);
  if (result?.choices && sumMissingBytes(result.choices.filter(({ skipped }) => !skipped)) > (result.available_bytes ?? Infinity)) showChooser(result);
}

const films = mountFilms({
  getBaseURL: () => libraryURL,
  controls: { getLastingURL: () => `${playerURL}library/`, setPreference: (id, preference) => setPreference([id], preference), openFile: (path) => callMethod("open", { path }) },
  onListing: offerChoice,
});
getElement("films-header").append(getElement("fit-open"));

function renderSwitches({ browser, dlna }) {
  getElement("share-browser").checked = browser.on;
  getElement("share-dlna").checked = dlna.on;
  getElement("share-state").hidden = !browser.on && !dlna.on;
  getElement("share-code").hidden = !browser.link;
  if (browser.link && getElement("share-qr").src !== browser.qr_code) getElement("share-qr").src = browser.qr_code;
  setTexts({
    "share-link": browser.link ?? "",
    "share-browser-problem": browser.problem ?? "",
    "share-dlna-problem": dlna.problem ?? "",
    "share-dlna-name": dlna.server_name ? `On the television, choose the source "${dlna.server_name}".` : "",
  });
}

// A switch shows the program's state, so it stays as it was after a refusal.
let pendingChangeCount = 0;
async function changeSwitch(name, action) {
  pendingChangeCount++;
  try {
    await callMethod("screens", { switch: name, action });
  } finally {
    pendingChangeCount--;
    await refreshSwitches();
  }
}

async function refreshSwitches() {
  const status = await callMethod("screens").catch(ignoreRequestError);
  getElement("share").hidden = !status;
  if (status && pendingChangeCount === 0) renderSwitches(status);
}

const refreshAll = () => Promise.all([films.refresh(), refreshSwitches()]);

// setPlayerURL takes the player's address from the status. An open film keeps the last one while the peer restarts.
export function setPlayerURL(url, pagePath) {
  const sameOriginURL = url ? location.origin + new URL(url, location.href).pathname : playerURL;
  if (sameOriginURL === playerURL) return;
  [playerURL, libraryURL] = [sameOriginURL, `${location.origin}${pagePath}library/`];
  refreshAll();
}

for (const name of ["browser", "dlna"]) {
  handleEvent(`share-${name}`, "change", ({ target }) => changeSwitch(name, target.checked ? "on" : "off"), "share-error");
}
handleEvent("share-revoke", "click", () => changeSwitch("browser", "revoke"), "share-error");
handleEvent("fit-open", "click", () => callMethod("film-choices").then(showChooser).then(() => getElement("fit").scrollIntoView()));
handleEvent("fit-list", "change", renderTotal);
handleEvent("fit-cancel", "click", () => { getElement("fit").hidden = true; });
handleEvent("fit", "submit", async () => {
  const chosen = new Set(listChosen());
  await setPreference(choices.filter((part) => !chosen.has(part)).map(({ id }) => id), "skip");
  await setPreference([...chosen].filter(({ skipped }) => skipped).map(({ id }) => id), "normal");
  getElement("fit").hidden = true;
  await films.refresh();
});

keepPositionsInProfile();
setInterval(() => !document.hidden && isViewShown("progress") && !getElement("film").open && refreshAll(), refreshMilliseconds);
