// Polls the server and renders the page. Text from the server is only ever assigned to textContent.

import { drawCompletion, drawEgress, drawHistogram } from "./charts.js";
import { formatBitRate, formatBytes, formatCount, formatDate, formatDecimal, formatDuration, formatShare } from "./format.js";

const REFRESH_INTERVAL_MS = 3000;
const STATUS_CLASSES = {
  complete: "good", "probably complete": "", verifying: "active", downloading: "active", stalled: "error", offline: "", "not joined": "",
  "removed files": "good", "skipped files": "",
};

const getElement = (id) => document.getElementById(id);
let summary = null;
let filter = "";
let searchController = new AbortController();

function createElement(name, properties = {}, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
const createTag = (text, className) => createElement("span", { className: `tag ${className}` }, text);

function setTexts(texts) {
  Object.entries(texts).forEach(([id, text]) => { getElement(id).textContent = text; });
}

function showAlert(text) {
  Object.assign(getElement("alert"), { textContent: text, hidden: !text });
}

function showFailure(error) {
  if (error.name !== "AbortError") showAlert(`These figures are out of date: ${error.message}`);
}

async function fetchJSON(path, signal) {
  const response = await fetch(path, { signal });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function renderHeader() {
  const secondsLeft = Date.parse(summary.deadline) / 1000 - summary.now;
  setTexts({ name: summary.name || "Dashboard" });
  if (summary.version > 0) {
    setTexts({
      pack: `Version ${summary.version} · ${formatBytes(summary.pack_bytes)} · ${formatCount(summary.file_count)} files · ${formatCount(summary.online_count)} members online`,
      "time-left": secondsLeft > 0 ? `${formatDuration(secondsLeft)} left` : "The deadline has passed",
      deadline: `Deadline: ${formatDate(summary.deadline)}`,
    });
  }
}

function renderFigures() {
  const { member_count: memberCount, egress_bytes: egress, live } = summary;
  const completeCount = summary.status_counts.complete ?? 0;
  const chunkCount = live.on_time_chunk_count + live.missed_chunk_count;
  setTexts({
    complete: formatShare(completeCount, memberCount),
    "complete-detail": `${formatCount(completeCount)} of ${formatCount(memberCount)} members`,
    forecast: formatShare(summary.forecast_count, memberCount),
    "forecast-detail": `${formatCount(summary.forecast_count)} members`,
    egress: formatBytes(egress),
    "egress-detail": [
      summary.pack_bytes > 0 && `${formatDecimal(egress / summary.pack_bytes)} copies`,
      summary.price_per_gb > 0 && `cost ${formatDecimal((summary.price_per_gb * egress) / 1e9)}`,
      summary.origin_count > 1 && `this server only, 1 of ${summary.origin_count} origins`,
    ].filter(Boolean).join(" · "),
    live: chunkCount > 0 ? formatShare(live.on_time_chunk_count, chunkCount, 2) : "–",
    "live-detail": `${formatCount(live.viewer_count)} viewers · ${formatCount(live.missed_chunk_count)} missed`,
  });
}

// renderBars draws one button for each [name, count, className]; a click lists those members.
function renderBars(id, entries) {
  const maximum = Math.max(1, ...entries.map(([, count]) => count));
  const buttons = entries.map(([name, count, className]) =>
    createElement("button", { type: "button", className, name, onclick: () => applyFilter(name) },
      createElement("span", {}, name), createElement("strong", {}, formatCount(count)), createElement("progress", { max: maximum, value: count })));
  const focusedName = document.activeElement.name;
  getElement(id).replaceChildren(...(buttons.length > 0 ? buttons : [createElement("p", { className: "muted" }, "No member is stalled.")]));
  buttons.find((button) => button.name === focusedName)?.focus({ preventScroll: true });
}

function renderSummary() {
  showAlert([summary.alert, ...(summary.server_alerts ?? [])].filter(Boolean).join(". "));
  renderHeader();
  renderFigures();
  renderBars("statuses", Object.entries(STATUS_CLASSES).map(([name, className]) => [name, summary.status_counts[name] ?? 0, className]));
  renderBars("causes", Object.entries(summary.cause_counts).sort((a, b) => b[1] - a[1]).map((entry) => [...entry, "error"]));
  getElement("coordinators").replaceChildren(...(summary.coordinators ?? []).map((coordinator) =>
    createRow(coordinator.address, coordinator.linked ? formatCount(coordinator.member_count) : createTag("down", "error"), formatBytes(coordinator.egress_bytes))));
  if (summary.version > 0) drawCompletion(getElement("completion-chart"), summary);
  drawHistogram(getElement("histogram"), summary);
  drawEgress(getElement("egress-chart"), summary);
}

function createMemberRow(row) {
  return createRow(
    row.member, row.label, createTag(row.cause || row.status, row.cause ? "error" : STATUS_CLASSES[row.status]),
    `${Math.floor(row.progress_percent)}%`, row.upload_rate > 0 ? formatBitRate(row.upload_rate) : "", row.reachability,
    row.estimated_finish ? `${formatDate(row.estimated_finish)} (estimate)` : formatDate(row.reported_finish), formatDate(row.last_seen));
}

async function refreshMembers() {
  searchController.abort();
  searchController = new AbortController();
  const parameters = new URLSearchParams({ query: getElement("search").query.value, filter });
  getElement("export").href = `members.csv?${parameters}`;
  const list = await fetchJSON(`api/members?${parameters}`, searchController.signal);
  getElement("members").replaceChildren(...list.rows.map(createMemberRow));
  setTexts({ "match-count": `Showing ${formatCount(list.rows.length)} of ${formatCount(list.match_count)} matching members` });
}

function applyFilter(name) {
  filter = name;
  Object.assign(getElement("clear-filter"), { textContent: `${name} ×`, hidden: !name });
  getElement("lookup").scrollIntoView({ behavior: "smooth" });
  refreshMembers().catch(showFailure);
}

async function refreshPage() {
  try {
    summary = await fetchJSON("api/summary", AbortSignal.timeout(10 * REFRESH_INTERVAL_MS));
    renderSummary();
    await refreshMembers();
  } catch (error) {
    showFailure(error);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

getElement("search").addEventListener("input", () => refreshMembers().catch(showFailure));
getElement("search").addEventListener("submit", (event) => event.preventDefault());
getElement("clear-filter").addEventListener("click", () => applyFilter(""));
addEventListener("resize", () => summary && renderSummary());
refreshPage();
