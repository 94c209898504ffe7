// The list of the pack's files and directories.

import { formatCount, formatSize } from "./format.js";
import { callMethod, createElement, getElement, handleEvent, replaceChildren, setTexts } from "./page.js";

const actionLabels = { open: "Open", first: "Get first", "undo-first": "Usual order", skip: "Skip", normal: "Get", remove: "Remove" };
const stateTones = { ready: "good", first: "active" };

let query = { directory: "", search: "", changes: false, page: 0 };
let requestCount = 0;
let shownRequest = 0;
// Rows are updated in place, so that a refresh keeps the focus and any click in progress.
let rowsByPath = new Map();

const getParentPath = (path) => path.split("/").slice(0, -1).join("/");

const isFiltered = () => query.search.trim() !== "" || query.changes;

function updateRow(row, entry) {
  const name = isFiltered() ? entry.path : entry.path.split("/").at(-1);
  const counts = entry.directory ? `${entry.ready_files.toLocaleString()} of ${formatCount(entry.files, "file")}, ` : "";
  const share = entry.state === "ready" ? 1 : entry.held_bytes / Math.max(entry.bytes, 1);
  const percentage = `${Math.floor(100 * share)}%`;
  const tone = stateTones[entry.state] ?? "";
  const setProperties = (selector, properties) => Object.assign(row.querySelector(selector), properties);
  row.dataset.path = entry.path;
  setProperties(".directory-name", { textContent: `${name}/`, hidden: !entry.directory });
  setProperties(".file-name", { textContent: name, hidden: entry.directory });
  setProperties(".muted", { textContent: entry.files ? counts + formatSize(entry.bytes) : "" });
  setProperties(".change", { textContent: entry.change ?? "" });
  setProperties(".tag", { textContent: { unfinished: percentage, first: `first, ${percentage}` }[entry.state] ?? entry.state, className: `tag ${tone}` });
  setProperties("progress", { value: share, className: entry.state === "ready" ? tone : "", ariaLabel: `Progress of ${name}` });
  for (const [action, label] of Object.entries(actionLabels)) {
    setProperties(`[value="${action}"]`, { hidden: !entry.actions.includes(action), ariaLabel: `${label}: ${name}` });
  }
  return row;
}

function createRow() {
  const row = getElement("library-row").content.firstElementChild.cloneNode(true);
  const buttons = Object.entries(actionLabels).map(([value, textContent]) => createElement("button", { value, textContent }));
  row.querySelector(".actions").append(...buttons);
  return row;
}

function describeEmptyList(hasUnlistedFiles) {
  if (query.search.trim() !== "") return `No file or directory ${hasUnlistedFiles ? "listed so far " : ""}has that name.`;
  if (query.changes) return "The last correction changed none of the files that remain.";
  return query.directory ? "The organizer has renamed or withdrawn this directory." : "No files are listed here yet.";
}

function renderLibrary({ entries, page, pages, unlisted }) {
  rowsByPath = new Map(entries.map((entry) => [entry.path, updateRow(rowsByPath.get(entry.path) ?? createRow(), entry)]));
  const rows = [...rowsByPath.values()];
  replaceChildren(getElement("library"), rows);
  query.page = page;
  setTexts({
    "library-path": query.directory,
    "library-page": `Page ${page + 1} of ${pages}`,
    "library-empty": describeEmptyList(unlisted),
  });
  getElement("library-location").hidden = isFiltered() || !query.directory;
  getElement("first-hint").hidden = !entries.some((entry) => entry.state === "first");
  getElement("unlisted-hint").hidden = !unlisted;
  getElement("library-empty").hidden = rows.length > 0;
  getElement("library-pages").hidden = pages < 2;
  getElement("library-previous").disabled = page === 0;
  getElement("library-next").disabled = page + 1 >= pages;
}

export async function refreshLibrary() {
  const [requestNumber, requestedQuery] = [++requestCount, query];
  const result = await callMethod("library", query);
  if (requestedQuery !== query || requestNumber < shownRequest) return;
  shownRequest = requestNumber;
  renderLibrary(result);
}

function changeQuery(change) {
  query = { ...query, page: 0, ...change };
  return refreshLibrary();
}

async function setPreference(path, preference) {
  await callMethod("file-preference", { path, preference });
  await refreshLibrary();
}

handleEvent("library", "click", async ({ target }) => {
  if (!target.matches("button")) return;
  const { path } = target.closest("li").dataset;
  if (target.matches(".directory-name")) {
    getElement("search").value = "";
    getElement("changes").checked = false;
    await changeQuery({ directory: path, search: "", changes: false });
    getElement("library-up").focus();
  } else if (target.value === "open") {
    await callMethod("open", { path });
  } else if (target.value === "remove") {
    setTexts({ "removal-path": path });
    getElement("removal").showModal();
  } else {
    await setPreference(path, target.value);
  }
});
handleEvent("confirm-removal", "click", () => setPreference(getElement("removal-path").textContent, "remove"));
handleEvent("search", "input", ({ target }) => changeQuery({ search: target.value }));
handleEvent("changes", "change", ({ target }) => changeQuery({ changes: target.checked }));
handleEvent("library-up", "click", () => changeQuery({ directory: getParentPath(query.directory) }));
handleEvent("library-previous", "click", () => changeQuery({ page: query.page - 1 }));
handleEvent("library-next", "click", () => changeQuery({ page: query.page + 1 }));
