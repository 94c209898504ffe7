// Polls the server and renders the page.

import { drawCompletion, drawEgress, drawHistogram } from "./charts.js";
import { createDetail, createElement, createRow, createTag, fetchJSON, getElement, setTexts, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDate, formatDecimal, formatDuration, formatShare } from "./format.js";
import { buildParameters, listenToSearch, listMembers, refreshMembers, renderFilters, STATUS_TONES } from "./members.js";

const REFRESH_INTERVAL_MS = 3000;
const TONES = { "on track": "good", "target met": "good", behind: "error", "target missed": "error", undetermined: "active", ready: "good", "not ready": "error", down: "error" };

let summary = null;

// showAlerts keeps the alerts in view only during a failure, since they cover a part of the page.
function showAlerts(failure) {
  const alerts = [failure, ...(summary?.alerts ?? [])].filter(Boolean);
  updateChildren(getElement("alert"), alerts.map((text) => createElement("p", { class: "notice error" }, text)));
  getElement("alert").classList.toggle("failure", Boolean(failure));
  document.title = `${alerts.length > 0 ? "Alert: " : ""}Pollen dashboard`;
}

function showFailure(error) {
  const age = summary ? ` These figures are out of date, from ${formatDate(summary.now * 1000)}.` : "";
  if (error.name !== "AbortError") showAlerts(`${error.message}.${age}`);
  if (error instanceof TypeError || error instanceof ReferenceError) reportError(error);
}

function createPackLink({ name, group }) {
  const attributes = { class: "button", href: `?${new URLSearchParams({ pack: name })}`, "aria-current": name === summary.pack.name };
  return createElement("a", attributes, (name || "Default pack") + (group && ` (only ${group})`));
}

function renderHeader() {
  const secondsLeft = Date.parse(summary.deadline) / 1000 - summary.now;
  setTexts({ name: summary.name || "Dashboard" });
  updateChildren(getElement("packs"), summary.packs?.some((pack) => pack.name) ? summary.packs.map(createPackLink) : []);
  if (summary.version > 0) {
    setTexts({
      pack: `Version ${summary.version} · ${formatBytes(summary.pack_bytes)} · ${formatCount(summary.file_count)} files · ${formatCount(summary.online_count)} members online`,
      "time-left": secondsLeft > 0 ? `${formatDuration(secondsLeft)} left` : "The deadline has passed",
      deadline: `Deadline: ${formatDate(summary.deadline)}`,
    });
  }
}

function describeUnevenGain() {
  const { uneven_gain_count: gainCount, verdict_member_count: memberCount } = summary;
  if (gainCount === 0) return "";
  if (summary.has_uneven_swaps) return `, ${formatCount(gainCount)} of them through uneven swaps from now on`;
  return `\nWith uneven_swaps_percent = 10 from now on: about ${formatCount(gainCount)} more, or ${formatShare(summary.forecast_count + gainCount, memberCount)}`;
}

function describeForecast() {
  const { forecast_count: forecastCount, unknown_count: unknownCount, verdict_member_count: memberCount } = summary;
  if (summary.now <= Date.parse(summary.deadline) / 1000) return `About ${formatCount(forecastCount)} members${describeUnevenGain()}`;
  return `${formatCount(forecastCount)} of ${formatCount(memberCount)} members on time${unknownCount > 0 ? `, ${formatCount(unknownCount)} unknown. ${summary.unknown_cause}` : ""}`;
}

function renderFigures() {
  const { member_count: memberCount, completed_count: completedCount, forecast_count: forecastCount, live, verdict } = summary;
  const chunkCount = live.on_time_chunk_count + live.missed_chunk_count;
  const preloadedCount = summary.status_counts.preloaded;
  const hasForecast = verdict in TONES;
  setTexts({
    complete: formatShare(completedCount, memberCount),
    "complete-detail": `${formatCount(completedCount)} of ${formatCount(memberCount)} members${preloadedCount > 0 ? `\n${formatCount(preloadedCount)} of them await a key` : ""}`,
    verdict: createTag(verdict, TONES[verdict]),
    forecast: hasForecast ? [...new Set([forecastCount, forecastCount + summary.unknown_count])].map((count) => formatShare(count, summary.verdict_member_count)).join(" to ") : "–",
    "forecast-detail": `${hasForecast ? describeForecast() : "No member has a rate yet"}\nTarget: 90%`,
    live: chunkCount > 0 ? formatShare(live.on_time_chunk_count, chunkCount, 2) : "–",
    "live-detail": `${formatCount(live.viewer_count)} viewers · ${formatCount(live.missed_chunk_count)} missed` +
      (live.interrupted_count > 0 ? ` · ${formatCount(live.interrupted_count)} interrupted` : ""),
  });
}

function renderEgress() {
  const { egress_bytes: egress, egress_limit: limit, leased_bytes: leased, price_per_gb: price, currency } = summary;
  const formatCost = (bytes) => formatDecimal((price * bytes) / 1e9);
  const copyBytes = summary.packs?.reduce((sum, pack) => sum + pack.bytes, 0) ?? summary.pack_bytes;
  const copies = copyBytes > 0 ? ` · ${formatDecimal(egress / copyBytes)} copies${summary.packs?.length > 1 ? " of all packs" : ""}` : "";
  Object.assign(getElement("egress-bar"), { hidden: limit === 0, max: Math.max(limit, 1), value: egress });
  setTexts({
    egress: formatBytes(egress),
    "egress-detail": [
      (limit > 0 ? `of a total of ${formatBytes(limit)}` : "No total is set") + copies,
      price > 0 && `Cost: ${formatCost(egress)}${limit > 0 ? ` of ${formatCost(limit)}` : ""} ${currency || "(set currency in pollen.toml)"}`,
      leased > 0 && `${formatBytes(leased)} leased to other servers`,
    ].filter(Boolean).join("\n"),
  });
}

// renderBars draws one button for each [value, count, tone].
function renderBars(id, entries) {
  const maximum = Math.max(1, ...entries.map(([, count]) => count));
  const buttons = entries.map(([name, count, tone]) =>
    createElement("button", { type: "button", class: tone, name },
      createElement("span", {}, name), createElement("strong", {}, formatCount(count)), createElement("progress", { max: maximum, value: count })));
  updateChildren(getElement(id), buttons.length > 0 ? buttons : [createElement("p", { class: "muted" }, "Nobody.")]);
}

function renderCounts() {
  const causes = Object.entries(summary.cause_counts).sort((a, b) => b[1] - a[1]);
  const lateCount = causes.reduce((sum, [, count]) => sum + count, 0);
  renderBars("statuses", Object.entries(STATUS_TONES).map(([name, tone]) => [name, summary.status_counts[name], tone]).filter(([, count]) => count > 0));
  renderBars("causes", causes.map((entry) => [...entry, "error"]));
  setTexts({ "export-late": `Export all ${formatCount(lateCount)}` });
  Object.assign(getElement("export-late"), { hidden: lateCount === 0, href: `members.csv?${buildParameters([["cause", "any"]])}` });
}

function createServerRow({ address, role, state, member_count: memberCount, egress_bytes: egress }) {
  return createRow([address, createDetail(`${role} `, createTag(state, TONES[state]))], formatCount(memberCount), egress > 0 ? formatBytes(egress) : "–");
}

const describeTakedown = ({ number, files }) => `Takedown ${number}${files && ` (${files})`}`;

function createTakedownLine(takedown) {
  const { number, confirmed_count: confirmedCount, member_count: memberCount, unseen_count: unseenCount, revoked_count: revokedCount } = takedown;
  if (takedown.may_lack_files) return createElement("p", {}, `${describeTakedown(takedown)}: unconfirmed, because it may lack files that were published around a recovery or under a wrong clock. Repeat it with its paths, and then cancel it.`);
  const link = confirmedCount < memberCount ? createElement("a", { href: `members.csv?unconfirmed=${number}` }, "Export the others") : "";
  const unseen = unseenCount > 0 ? `, of which ${formatCount(unseenCount)} were never seen` : "";
  const revoked = revokedCount > 0 ? ` The others include ${formatCount(revokedCount)} revoked or replaced invitations, each counted by itself.` : "";
  return createElement("p", {}, `${describeTakedown(takedown)}: confirmed by ${formatCount(confirmedCount)} of ${formatCount(memberCount)} members that may have it${unseen}.${revoked} `, link);
}

const createScheduledLine = (takedown) => createElement("p", {}, `${describeTakedown(takedown)}: scheduled for ${formatDate(takedown.time * 1000)}.`);

function createEmbargoLine({ number, pack, release_time: releaseTime, key_count: keyCount, waiting_count: waitingCount }) {
  let state = "no member has the key";
  if (keyCount > 0) state = `released. Members that have the key: ${formatCount(keyCount)}. Online without it: ${formatCount(waitingCount)}`;
  else if (releaseTime > 0) state += `. Its release ${releaseTime > summary.now ? "is" : "was"} scheduled for ${formatDate(releaseTime * 1000)}`;
  return createElement("p", {}, `Embargo ${number}${pack && ` in ${pack}`}: ${state}.`);
}

function createFallbackLines({ edition, ordered_files_count: orderedCount, completed_count: completedCount, member_count: memberCount }) {
  const formatMembers = (count) => `${formatShare(count, memberCount)} (${formatCount(count)} members)`;
  return [
    orderedCount !== undefined && `First films: ${formatMembers(orderedCount)} now have every file of your order.`,
    edition && `${edition.name}, ${formatBytes(edition.bytes)}: ${formatCount(edition.held_count)} incomplete members have it, and ${formatCount(edition.downloading_count)} are fetching it. ` +
      `${formatMembers(completedCount + edition.held_count)} now have the pack or this edition.`,
  ].filter(Boolean).map((text) => createElement("p", {}, text));
}

function createVersionRow({ version, member_count: memberCount, failure_count: failureCount, failures = [] }) {
  return createRow(version, formatCount(memberCount), formatCount(failureCount), failures.map(({ member, platform, cause }) => createDetail(`No. ${member}, ${platform}: ${cause}`)));
}

function renderVersions() {
  const { rollout, versions } = summary;
  const phases = Object.entries(rollout?.phase_counts ?? {}).map(([phase, count]) => `${phase}: ${formatCount(count)}`);
  getElement("programs").hidden = !rollout && versions.length < 2;
  setTexts({ rollout: rollout ? [`Version ${rollout.version} is offered to ${rollout.percent}% of the members`, ...phases].join(" · ") : "" });
  updateChildren(getElement("versions"), versions.map(createVersionRow));
}

function renderCharts() {
  if (summary.version > 0) drawCompletion(getElement("completion-chart"), summary);
  drawHistogram(getElement("histogram"), summary);
  drawEgress(getElement("egress-chart"), summary);
}

async function refreshPage() {
  try {
    summary = await fetchJSON(`api/summary${location.search}`);
    renderHeader();
    renderFigures();
    renderEgress();
    renderCounts();
    updateChildren(getElement("servers"), (summary.servers ?? []).map(createServerRow));
    updateChildren(getElement("fallbacks"), createFallbackLines(summary));
    updateChildren(getElement("embargoes"), (summary.embargoes ?? []).map(createEmbargoLine));
    updateChildren(getElement("takedowns"), [...(summary.takedowns ?? []).map(createTakedownLine), ...(summary.scheduled_takedowns ?? []).map(createScheduledLine)]);
    renderVersions();
    renderCharts();
    renderFilters(summary);
    await refreshMembers();
    showAlerts();
  } catch (error) {
    showFailure(error);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

Object.entries({ statuses: "status", causes: "cause" }).forEach(([id, filter]) => getElement(id).addEventListener("click", ({ target }) => {
  const button = target.closest("button");
  if (button) listMembers(filter, button.name);
}));
listenToSearch(showFailure);
addEventListener("resize", () => summary && renderCharts());
refreshPage();
