// The posters of the library. The member's page and that of other devices share it.

import { createFilmDialog } from "./film.js";
import { formatSize, formatTime } from "./format.js";
import { appendMarkup, createElement, fetchJSON, getElement, handleEvent, ignoreRequestError, replaceChildren, setTexts } from "./page.js";
import { loadPosition } from "./positions.js";
import { createPoster, renderPoster } from "./poster.js";

const markup = `
  <div id="films-header" class="row">
    <h2 id="films-title" class="grow"></h2>
    <input id="film-search" type="search" maxlength="200" placeholder="Search the films" aria-label="Search the films" spellcheck="false">
  </div>
  <div id="film-grid"></div>
  <p id="films-empty" class="muted" hidden>No film has that title, director, genre or country.</p>
  <p id="films-unlisted" class="muted"></p>
  <div id="film-pages" class="row" hidden>
    <button id="films-previous">Previous</button><span id="films-page" class="muted"></span><button id="films-next">Next</button>
  </div>`;

function describeState({ state, removed, held_share, small_edition }) {
  const percentage = `${Math.floor(100 * held_share)}%`;
  const text = { ready: "", skipped: removed ? "Removed" : "Skipped", queued: held_share ? `Queued, ${percentage}` : "Queued", first: `First, ${percentage}` }[state] ?? percentage;
  return [small_edition && "Smaller edition", text].filter(Boolean).join(", ");
}

function createCard(id) {
  const card = createElement("button", { className: "film-card", value: id });
  const poster = createPoster();
  poster.append(createElement("span", { className: "film-state" }), createElement("progress", { max: 1, ariaLabel: "Watched" }));
  card.append(poster, createElement("strong"), createElement("span", { className: "muted" }));
  return card;
}

function renderCard(card, film, baseURL) {
  const [poster, title, facts] = card.children;
  const { share } = loadPosition(film);
  renderPoster(poster, film, baseURL);
  card.dataset.state = film.state;
  poster.querySelector(".film-state").textContent = describeState(film);
  Object.assign(poster.querySelector("progress"), { value: share, hidden: !share });
  title.textContent = film.title;
  facts.textContent = [film.year, film.runtime_minutes ? `${film.runtime_minutes} min` : formatSize(film.bytes)].filter(Boolean).join(" · ");
  return card;
}

// mountFilms fills #films. getBaseURL returns the library's URL, or "" while there is none. The optional
// controls are those of createFilmDialog, and onListing gets each listing.
export function mountFilms({ getBaseURL, controls, onListing }) {
  appendMarkup(getElement("films"), markup);
  let query = { search: "", page: 0 };
  let [requestCount, shownRequest] = [0, 0];
  // Cards are updated in place, so that a refresh loads no poster again and keeps the focus.
  let elementsByKey = new Map();

  function renderListing({ films, page, pages, film_count, packs }) {
    const next = new Map();
    for (const film of films) {
      const pack = packs.length > 1 && packs.find(({ name }) => name === film.pack);
      if (pack && !next.has(`pack ${pack.name}`)) {
        const heading = elementsByKey.get(`pack ${pack.name}`) ?? createElement("h3");
        next.set(`pack ${pack.name}`, Object.assign(heading, { textContent: pack.name || "Main pack", title: `Due ${formatTime(pack.deadline)}` }));
      }
      next.set(film.id, renderCard(elementsByKey.get(film.id) ?? createCard(film.id), film, getBaseURL()));
    }
    elementsByKey = next;
    replaceChildren(getElement("film-grid"), [...next.values()]);
    const unlistedNames = packs.filter(({ unlisted }) => unlisted).map(({ name }) => name || "the main pack");
    query.page = page;
    setTexts({
      "films-title": film_count === 1 ? "1 film" : `${film_count.toLocaleString()} films`,
      "films-page": `Page ${page + 1} of ${pages}`,
      "films-unlisted": unlistedNames.length ? `Pollen has yet to get the list of ${unlistedNames.join(", ")}.` : "",
    });
    getElement("films").hidden = film_count === 0;
    getElement("films-empty").hidden = films.length > 0;
    getElement("film-pages").hidden = pages < 2;
    getElement("films-previous").disabled = page === 0;
    getElement("films-next").disabled = page + 1 >= pages;
  }

  async function refresh() {
    const [requestNumber, requestedQuery] = [++requestCount, query];
    const listing = getBaseURL() && await fetchJSON(`${getBaseURL()}films?${new URLSearchParams(query)}`).catch(ignoreRequestError);
    if (requestedQuery !== query || requestNumber < shownRequest) return;
    shownRequest = requestNumber;
    if (!listing) return void (getElement("films").hidden = true); // The page names the cause.
    renderListing(listing);
    await onListing?.(listing);
  }

  function changeQuery(change) {
    query = { ...query, ...change };
    return refresh();
  }

  const dialog = createFilmDialog({ getBaseURL, controls, onChange: refresh });
  handleEvent("film-grid", "click", ({ target }) => target.closest(".film-card") && dialog.showFilm(target.closest(".film-card").value));
  handleEvent("film-search", "input", ({ target }) => changeQuery({ search: target.value, page: 0 }));
  for (const [id, step] of [["films-previous", -1], ["films-next", 1]]) {
    handleEvent(id, "click", () => changeQuery({ page: query.page + step }).then(() => getElement("films").scrollIntoView()));
  }
  return { refresh };
}
