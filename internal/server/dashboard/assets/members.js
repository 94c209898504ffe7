// The table of members, with its search, filters and pages.

import { createDetail, createElement, createRow, createTag, fetchJSON, getElement, setTexts, updateChildren } from "./dom.js";
import { formatBitRate, formatCount, formatDate } from "./format.js";

export const STATUS_TONES = {
  complete: "good", preloaded: "good", "removed files": "good", "files taken down": "good", "takedown unconfirmed": "error",
  "probably complete": "", verifying: "active", downloading: "active", stalled: "error", "skipped files": "", offline: "", "not joined": "", revoked: "",
};
const OUTCOMES = { on_time: "on time at the deadline", late: "late at the deadline", unknown: "unknown at the deadline" };
const NETWORKS = ["public", "permissive", "punchable", "symmetric", "tcp-only", "restricted"];
const PAGE_SIZE = 20;

const form = getElement("search");
const filters = [...form.querySelectorAll("select")];
let offset = 0;
let searchController = new AbortController();

// buildParameters adds the pack that the page shows.
export const buildParameters = (entries) => new URLSearchParams([...new URLSearchParams(location.search), ...entries]);

// setOptions keeps the selected value, even if no member has it any more. labels has the first options' texts.
function setOptions(select, labels, values) {
  const selected = select.value;
  const options = [...new Set([...Object.keys(labels), ...values, selected])];
  updateChildren(select, options.map((value) => createElement("option", { value }, Object.hasOwn(labels, value) ? labels[value] : value)));
  select.value = selected;
}

export function renderFilters(summary) {
  setOptions(form.status, { "": "Any status" }, Object.keys(STATUS_TONES));
  setOptions(form.cause, { "": "On time or not", any: "May miss the deadline" }, Object.keys(summary.cause_counts));
  setOptions(form.network, { "": "Any network" }, NETWORKS);
  setOptions(form.client, { "": "Any program version" }, Object.keys(summary.client_counts));
}

function createMemberRow(row) {
  const tags = [createTag(row.status, STATUS_TONES[row.status])];
  if (row.cause && row.cause !== row.status) tags.push(createDetail(row.cause));
  if (row.deadline_outcome) tags.push(createDetail(OUTCOMES[row.deadline_outcome]));
  return createRow(
    row.member, row.name ? [row.name, createDetail(row.label)] : row.label, tags,
    `${Math.floor(row.progress_percent)}%`, row.upload_rate > 0 ? formatBitRate(row.upload_rate) : "", row.reachability, row.client_version,
    row.estimated_finish ? [formatDate(row.estimated_finish), createDetail("estimate")] : formatDate(row.reported_finish), formatDate(row.last_seen));
}

function describeMatches({ rows, match_count: matchCount, filtered_count: filteredCount }) {
  const range = `${formatCount(offset + 1)}–${formatCount(offset + rows.length)} of ${formatCount(matchCount)} matching members.`;
  const hidden = form.query.value.trim() && filteredCount > 0 ? ` The filters hide ${formatCount(filteredCount)} that the search found.` : "";
  return (rows.length > 0 ? range : "No member matches.") + hidden;
}

export async function refreshMembers() {
  searchController.abort();
  searchController = new AbortController();
  const parameters = buildParameters([...new FormData(form)].filter(([, value]) => value));
  getElement("export").href = `members.csv?${parameters}`;
  const list = await fetchJSON(`api/members?${parameters}&offset=${offset}`, searchController.signal);
  if (offset > 0 && list.rows.length === 0) {
    offset = PAGE_SIZE * Math.max(Math.ceil(list.match_count / PAGE_SIZE) - 1, 0);
    await refreshMembers();
    return;
  }
  updateChildren(getElement("members"), list.rows.map(createMemberRow));
  setTexts({ "match-count": describeMatches(list) });
  getElement("clear-filter").hidden = !filters.some((select) => select.value);
  getElement("no-labels").hidden = list.has_labels;
  getElement("previous").disabled = offset === 0;
  getElement("next").disabled = offset + PAGE_SIZE >= list.match_count;
}

// listMembers replaces the search with one filter.
export function listMembers(name, value) {
  form.reset();
  form[name].value = value;
  form.dispatchEvent(new Event("input"));
  getElement("lookup").scrollIntoView({ block: "end" });
}

export function listenToSearch(showFailure) {
  const showPage = (firstIndex) => {
    offset = firstIndex;
    refreshMembers().catch(showFailure);
  };
  form.addEventListener("input", () => showPage(0));
  form.addEventListener("submit", (event) => event.preventDefault());
  getElement("previous").addEventListener("click", () => showPage(Math.max(offset - PAGE_SIZE, 0)));
  getElement("next").addEventListener("click", () => showPage(offset + PAGE_SIZE));
  getElement("clear-filter").addEventListener("click", () => {
    filters.forEach((select) => { select.value = ""; });
    showPage(0);
  });
}
