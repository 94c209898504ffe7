// Access to the document and to the program's API. Text from outside is only
// ever assigned to textContent.

export const getElement = (id) => document.getElementById(id);

export function setTexts(textById) {
  for (const [id, text] of Object.entries(textById)) {
    // An unchanged live region must not be announced again.
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
}

export const createElement = (tag, properties) => Object.assign(document.createElement(tag), properties);

export const isViewShown = (name) => !getElement(`${name}-view`).hidden;

export function showView(name) {
  for (const view of document.querySelectorAll(".view")) view.hidden = view.id !== `${name}-view`;
  getElement("quit").hidden = name === "stopped";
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

export async function callMethod(name, input = {}) {
  const response = await fetch(`/api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` },
    body: JSON.stringify(input),
  }).catch(rejectAsSilence);
  if (!response.ok) throw new RequestError(await response.text().catch(rejectAsSilence), response.status);
  return response.json().catch(rejectAsSilence);
}

// handleEvent runs action for an event and shows its error. A form takes no
// input while it is being submitted.
export function handleEvent(id, type, action) {
  const element = getElement(id);
  element.addEventListener(type, async (event) => {
    if (type === "submit") event.preventDefault();
    element.inert = type === "submit";
    try {
      await action(event);
      setTexts({ error: "" });
    } catch (error) {
      setTexts({ error: error.message });
      getElement("error").scrollIntoView({ block: "nearest" });
      // A refusal or a wrong input has the plain name.
      if (error.name !== "Error") reportError(error);
    }
    element.inert = false;
  });
}
