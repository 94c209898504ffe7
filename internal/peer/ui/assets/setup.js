// The two steps before joining: the invitation, then the cost and the directory.
// The second also changes the location later.

import { formatCount, formatRate, formatSize, formatTime } from "./format.js";
import { renderOrganizer } from "./organizer.js";
import { callMethod, createElement, getElement, handleEvent, ignoreRequestError, setTexts, showView } from "./page.js";

let packSize = 0;
// The directory of the download that the invitation continues, if any. The peer checks the space for the rest of it.
let continuedDirectory;
// The method that takes the directory, or undefined for an invitation.
let locationMethod;
let isFromLink = false;

// showOffer previews the link that has opened this page, if there is one.
export async function showOffer() {
  const text = await callMethod("take-offer").catch(ignoreRequestError);
  if (!text) return;
  isFromLink = true;
  getElement("invitation").value = text;
  showView("invitation");
  getElement("invitation-view").requestSubmit();
}

// showLocationView asks only for the directory. Leaving the view reloads the page.
export function showLocationView(method) {
  locationMethod = method;
  for (const id of ["costs", "unpublished", "upload-notice", "device-notice", "setup-option"]) getElement(id).hidden = true;
  getElement(method === "locate" ? "locate-notice" : "move-notice").hidden = false;
  setTexts({ start: "Use this location" });
  showView("setup");
  return showFreeSpace();
}

async function showFreeSpace() {
  const directory = getElement("directory").value;
  const { free_bytes, missing_parent } = await callMethod("directory", directory);
  if (directory !== getElement("directory").value) return;
  if (missing_parent) {
    getElement("free-space").className = "notice error";
    return setTexts({ "free-space": `There is no directory ${missing_parent}.` });
  }
  const shortage = directory === continuedDirectory || free_bytes === null ? 0 : packSize - free_bytes;
  const advice = shortage > 0 ? ` Free another ${formatSize(shortage)}, or choose another drive, or start and then choose what fits.` : "";
  setTexts({ "free-space": free_bytes === null ? "That drive does not say how much space is free." : `${formatSize(free_bytes)} is free there.${advice}` });
  if (!locationMethod) setTexts({ start: shortage > 0 ? "Start and choose files" : "Start download" });
  getElement("free-space").className = shortage > 0 ? "notice error" : "muted";
}

async function showChooser(path) {
  const directory = await callMethod("directory", path);
  setTexts({ "chooser-path": directory.path, "chooser-space": directory.free_bytes === null ? "" : `${formatSize(directory.free_bytes)} free` });
  const createLink = ({ name, path }) =>
    createElement("button", { type: "button", value: path, textContent: name === ".." ? "↑ Up" : name });
  getElement("chooser-links").replaceChildren(...directory.links.map(createLink));
  getElement("choose").value = directory.output_directory;
  getElement("chooser").showModal();
}

handleEvent("invitation-view", "submit", async () => {
  const preview = await callMethod("preview", getElement("invitation").value);
  const { pack, required_rate, output_directory, is_continuation } = preview;
  renderOrganizer(preview, isFromLink);
  packSize = pack.total_bytes;
  continuedDirectory = is_continuation ? output_directory : undefined;
  getElement("costs").hidden = packSize === 0;
  getElement("unpublished").hidden = packSize > 0;
  getElement("directory").value = output_directory;
  setTexts({
    title: pack.name ?? "Your download",
    "cost-disk": formatSize(packSize),
    "cost-files": formatCount(pack.files, "file"),
    "cost-upload": `≈ ${formatSize(packSize)}`,
    "cost-rate": required_rate ? formatRate(required_rate) : "–",
    "cost-deadline": required_rate ? `to finish by ${formatTime(pack.deadline)}` : "the deadline has passed",
  });
  showView("setup");
  await showFreeSpace();
});

async function joinSwarm() {
  await callMethod("join", { invitation: getElement("invitation").value, output_directory: getElement("directory").value });
  if (getElement("setup-autostart").checked) await callMethod("autostart", true);
}

handleEvent("setup-view", "submit", async () => {
  await (locationMethod ? callMethod(locationMethod, getElement("directory").value) : joinSwarm());
  location.reload();
});

handleEvent("back", "click", () => location.reload());
handleEvent("cancel", "click", () => location.reload());
// The event "change" would come with the press of a button, and move that away before its release. A submission names any fault.
handleEvent("directory", "input", () => showFreeSpace().catch((error) => ignoreRequestError(error) ?? setTexts({ "free-space": "" })));
handleEvent("browse", "click", () => showChooser(getElement("directory").value).catch((error) => ignoreRequestError(error) ?? showChooser("~")));
handleEvent("chooser-links", "click", ({ target }) => target.value && showChooser(target.value));
handleEvent("choose", "click", ({ target }) => {
  getElement("directory").value = target.value;
  return showFreeSpace();
});
