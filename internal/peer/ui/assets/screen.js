// The read-only page of the library, for other devices and for a member without the full page.

import { mountFilms } from "./films.js";
import { formatTime } from "./format.js";
import { fetchJSON, getElement, ignoreRequestError, RequestError, setTexts } from "./page.js";

const refreshMilliseconds = 3000;
const films = mountFilms({ getBaseURL: () => new URL(".", location.href).href });

const isUpcoming = ({ start }) => 1000 * start > Date.now();

function describeBroadcast({ on_air, live_message, ceremony }) {
  const title = ceremony.title || "A live broadcast";
  if (on_air) return live_message || `${title} has started.`;
  return isUpcoming(ceremony) ? `${title} starts ${formatTime(1000 * ceremony.start)}.` : "There is no live broadcast at the moment.";
}

async function refreshPage() {
  const status = await fetchJSON("status").catch((error) => ignoreRequestError(error) ?? error);
  if (status instanceof RequestError) {
    getElement("films").hidden = getElement("live").hidden = true;
    return setTexts({ connection: status.status ? status.message : "Pollen does not answer. Check that its computer is on and on this network, and that it still shares." });
  }
  document.title = status.name || "Pollen";
  setTexts({
    connection: "",
    title: status.name || "Films",
    "live-message": describeBroadcast(status),
    watch: status.on_air ? "Watch live" : "Open the live player",
  });
  getElement("live").hidden = false;
  getElement("live").classList.toggle("off-air", !status.on_air && !isUpcoming(status.ceremony));
  getElement("watch").classList.toggle("primary", status.on_air);
  getElement("on-air").hidden = !status.on_air;
  await films.refresh();
  getElement("no-films").hidden = !getElement("films").hidden;
}

setInterval(() => document.hidden || refreshPage(), refreshMilliseconds);
refreshPage();
