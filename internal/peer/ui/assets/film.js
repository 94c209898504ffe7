// The dialog of one film: its description, the wait until it can play, and the choice of another player.

import { FilmPlayer } from "./film_player.js";
import { formatPosition, formatSize } from "./format.js";
import { appendMarkup, createElement, fetchJSON, getElement, handleEvent, ignoreRequestError, RequestError, setTexts } from "./page.js";
import { loadPosition } from "./positions.js";
import { createPoster, renderPoster } from "./poster.js";

const refreshMilliseconds = 1000;
// With these statuses, the film must stop: its link is revoked, or it is withdrawn, removed, replaced or taken down.
const finalStatuses = [403, 404, 409, 410];

const markup = `
  <dialog id="film" class="card" aria-labelledby="film-title">
    <div class="stack">
      <div id="film-heading" class="row"><h2 id="film-title" class="grow"></h2><button id="film-close">Close</button></div>
      <video id="film-video" controls playsinline hidden></video>
      <p id="film-notice" class="notice" role="status"></p>
      <p id="film-error" class="notice error sentence" role="alert"></p>
      <div id="film-summary">
        <div id="film-poster"></div>
        <div id="film-offer" class="stack">
          <p id="film-facts" class="muted"></p>
          <p id="film-readiness" class="sentence" role="status"></p>
          <div class="row">
            <button id="film-play" class="primary" autofocus></button><button id="film-restart">From the start</button>
            <button id="film-first" value="first">Get first</button><button id="film-skip" value="skip">Skip</button>
            <button id="film-get" class="primary" value="normal">Get</button>
            <select id="film-subtitles" aria-label="Subtitles"></select>
          </div>
        </div>
        <div id="film-text" class="stack">
          <p id="film-tagline"></p>
          <p id="film-synopsis"></p>
          <p id="film-problem" class="muted"></p>
          <div id="film-extras" class="row"></div>
          <details id="film-other">
            <summary>Use another player</summary>
            <div class="stack">
              <div class="row"><button id="film-open">Open in my player</button><a id="film-playlist" class="button">Open in my player</a></div>
              <label for="film-address" class="option muted">Or paste this address into VLC, under Open Network Stream:</label>
              <input id="film-address" readonly>
            </div>
          </details>
        </div>
      </div>
    </div>
  </dialog>`;

const mustWait = (readiness) => readiness?.state === "waiting" || Boolean(readiness?.awaits_index);

// formatClause fits a refusal of the program into a sentence. Its advice about addresses is for other players.
const formatClause = (message) => message.trim().replace(/^play ".*": |; get its new address$|\.$/g, "").replace(/^This /, "this ");

const joinFacts = (...facts) => facts.filter(Boolean).join(" · ");

// createFilmDialog takes controls only on the member's own page: getLastingURL(), setPreference(id, preference) and openFile(path).
export function createFilmDialog({ getBaseURL, controls, onChange }) {
  appendMarkup(document.querySelector("main"), markup);
  const dialog = getElement("film");
  const poster = getElement("film-poster").appendChild(createPoster());
  const player = new FilmPlayer(getElement("film-video"), getElement("film-subtitles"), showError, (text) => setTexts({ "film-notice": text }));
  let film;
  // The position from which the film starts once it is ready, or undefined.
  let awaitedStart;
  let readiness;

  function showError(text, needsOtherPlayer) {
    setTexts({ "film-error": text });
    getElement("film-other").open ||= Boolean(needsOtherPlayer);
  }

  function renderDescription() {
    const { description: text, extras } = film;
    renderPoster(poster, film, getBaseURL());
    setTexts({
      "film-title": film.title,
      "film-facts": joinFacts(text.directors, text.countries, text.year, text.runtime_minutes && `${text.runtime_minutes} min`, text.genres, text.age_rating,
        formatSize(film.bytes), film.small_edition && "smaller edition"),
      "film-tagline": text.tagline ?? "",
      "film-synopsis": text.synopsis ?? "",
      "film-problem": film.problem ?? "",
    });
    if (getElement("film-extras").dataset.ids !== extras.map(({ id }) => id).join()) {
      getElement("film-extras").dataset.ids = extras.map(({ id }) => id).join();
      getElement("film-extras").replaceChildren(...extras.map(({ id, title }) => createElement("button", { value: id, textContent: title })));
    }
    const lastingURL = controls?.getLastingURL() ?? getBaseURL();
    if (getElement("film-address").value !== lastingURL + film.video_url) getElement("film-address").value = lastingURL + film.video_url;
    getElement("film-playlist").href = lastingURL + film.playlist_url;
    player.listSubtitles(film, getBaseURL());
  }

  function describeReadiness() {
    if (film.state === "skipped") return `This film is ${film.removed ? "removed" : "skipped"}.${controls ? "" : " Choose Get on the computer that runs Pollen."}`;
    if (!readiness) return "";
    if (readiness instanceof RequestError) return `${formatClause(readiness.message)}.`;
    if (player.isActive && readiness.state !== "paused" && readiness.state !== "waiting") return "";
    if (readiness.awaits_index) return awaitedStart === undefined ? "You can watch it before it has arrived." : "Getting the start of the film…";
    return awaitedStart === undefined ? readiness.text : `${readiness.text}. It starts by itself.`;
  }

  function renderControls() {
    const { seconds } = loadPosition(film);
    const isAvailable = film.state !== "skipped" && Boolean(film.video_url) && !finalStatuses.includes(readiness?.status);
    const opensFile = Boolean(controls) && !document.documentElement.classList.contains("remote") && film.state === "ready";
    const playLabel = seconds ? `Resume at ${formatPosition(seconds)}` : readiness?.state === "waiting" ? "Play when ready" : "Play";
    setTexts({ "film-readiness": describeReadiness(), "film-play": awaitedStart === undefined ? playLabel : "Play now, with pauses" });
    dialog.classList.toggle("playing", player.isActive);
    const isShownById = {
      "film-play": isAvailable && !player.isActive,
      "film-restart": isAvailable && !player.isActive && seconds && awaitedStart === undefined,
      "film-first": controls && ["downloading", "queued"].includes(film.state),
      "film-skip": controls && !player.isActive && !["ready", "skipped"].includes(film.state),
      "film-get": controls && film.state === "skipped",
      "film-other": isAvailable,
      "film-open": opensFile,
      "film-playlist": !opensFile,
    };
    for (const [id, isShown] of Object.entries(isShownById)) getElement(id).hidden = !isShown;
  }

  function startPlayer(seconds) {
    awaitedStart = undefined;
    player.start(film, getBaseURL(), seconds);
  }

  // A playing film keeps its details, since they name the contents that it plays.
  async function refreshFilm() {
    const { id } = film;
    const details = player.isActive ? film : await fetchJSON(`${getBaseURL()}films/${id}`).catch(ignoreRequestError) ?? film;
    const start = awaitedStart ?? (player.isActive ? player.position : loadPosition(details).seconds);
    const method = awaitedStart === undefined ? "GET" : "POST";
    const result = details.readiness_url && await fetchJSON(`${getBaseURL()}${details.readiness_url}?start=${start}`, { method }).catch((error) => ignoreRequestError(error) ?? error);
    if (!dialog.open || film.id !== id || player.isActive && details !== film) return;
    [film, readiness] = [details, result];
    if (finalStatuses.includes(readiness?.status)) {
      if (player.isActive || awaitedStart !== undefined) showError(`The film has stopped, because ${formatClause(readiness.message)}.`);
      awaitedStart = undefined;
      player.stop();
    } else if (readiness?.state) {
      if (awaitedStart !== undefined && !mustWait(readiness)) startPlayer(awaitedStart);
      player.recover();
    }
    renderDescription();
    renderControls();
  }

  async function showFilm(id) {
    player.stop();
    [film, awaitedStart, readiness] = [await fetchJSON(`${getBaseURL()}films/${id}`), undefined, undefined];
    showError("");
    getElement("film-other").open = false;
    renderDescription();
    renderControls();
    if (!dialog.open) {
      dialog.showModal();
      if (!history.state?.isFilm) history.pushState({ isFilm: true }, ""); // A phone's Back then closes the film, and not the library.
    }
    await refreshFilm();
  }

  // A phone starts a film with sound only during a tap, so one that is ready starts before any request.
  function requestStart(seconds) {
    showError("");
    if (awaitedStart === undefined && mustWait(readiness)) awaitedStart = seconds;
    else startPlayer(awaitedStart ?? seconds);
    renderControls();
    return refreshFilm();
  }

  const handleClick = (id, action) => handleEvent(id, "click", action, "film-error");
  handleClick("film-play", () => requestStart(loadPosition(film).seconds));
  handleClick("film-restart", () => requestStart(0));
  handleClick("film-close", () => dialog.close());
  handleClick("film-extras", ({ target }) => target.value && showFilm(target.value));
  handleClick("film-open", () => controls.openFile(film.path));
  handleClick("film-address", ({ target }) => target.select());
  for (const id of ["film-first", "film-skip", "film-get"]) {
    handleClick(id, ({ target }) => controls.setPreference(film.id, target.value).then(refreshFilm).then(onChange));
  }
  dialog.addEventListener("close", () => {
    player.stop();
    onChange();
  });
  addEventListener("popstate", () => dialog.close());
  // A hidden tab can still play, so it must still learn of a takedown.
  setInterval(() => dialog.open && (!document.hidden || player.isActive || awaitedStart !== undefined) && refreshFilm(), refreshMilliseconds);
  return { showFilm };
}
