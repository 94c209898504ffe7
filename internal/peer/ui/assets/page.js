// Access to the document and to the program's API. Text from outside is only
// ever assigned to textContent.

// Another device gets no error from a computer that sleeps.
const requestTimeoutMilliseconds = 20_000;

export const getElement = (id) => document.getElementById(id);

export function setTexts(textById) {
  for (const [id, text] of Object.entries(textById)) {
    // An unchanged live region must not be announced again.
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
}

export const createElement = (tag, properties) => Object.assign(document.createElement(tag), properties);

// appendMarkup takes only constants of the program.
export const appendMarkup = (parent, markup) => parent.insertAdjacentHTML("beforeend", markup);

// replaceChildren leaves an unchanged list alone, which keeps the focus and any click in progress.
export function replaceChildren(parent, children) {
  if (children.length !== parent.children.length || children.some((child, index) => child !== parent.children[index])) parent.replaceChildren(...children);
}

export const isViewShown = (name) => !getElement(`${name}-view`).hidden;

export function showView(name) {
  for (const view of document.querySelectorAll(".view")) view.hidden = view.id !== `${name}-view`;
  getElement("quit").hidden = name === "stopped" || name === "login";
  getElement("proxy-panel").hidden = name !== "invitation" && name !== "progress";
}

// RequestError is a refusal by the program, or its silence if status is undefined. Any other error is a fault of the page.
export class RequestError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

// ignoreRequestError is a handler of a rejection that lets every other error through.
export function ignoreRequestError(error) {
  if (!(error instanceof RequestError)) throw error;
}

function showScriptError(error) {
  setTexts({ error: `This page has an error and may be out of date (${error?.message}). Reload it. The download is not affected.` });
}
addEventListener("error", ({ error }) => showScriptError(error));
addEventListener("unhandledrejection", ({ reason }) => showScriptError(reason));

const rejectAsSilence = () => Promise.reject(new RequestError("Pollen does not answer"));

export async function fetchJSON(url, options) {
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds), ...options }).catch(rejectAsSilence);
  if (!response.ok) throw new RequestError(await response.text().catch(rejectAsSilence), response.status);
  return response.json().catch(rejectAsSilence);
}

export const callMethod = (name, input = {}) =>
  fetchJSON(`/api/${name}`, { method: "POST", headers: { Authorization: `Bearer ${location.hash.slice(1)}` }, body: JSON.stringify(input), signal: null });

// handleEvent runs action for an event and shows its error in the element errorID. A form takes no
// input while it is being submitted.
export function handleEvent(id, type, action, errorID = "error") {
  const element = getElement(id);
  element.addEventListener(type, async (event) => {
    if (type === "submit") event.preventDefault();
    element.inert = type === "submit";
    try {
      setTexts({ [errorID]: "" });
      await action(event);
    } catch (error) {
      setTexts({ [errorID]: error.message });
      getElement(errorID).scrollIntoView({ block: "nearest" });
      // A refusal or a wrong input has the plain name.
      if (error.name !== "Error") reportError(error);
    }
    element.inert = false;
  });
}
