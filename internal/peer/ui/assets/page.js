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
}

export async function callMethod(name, input = {}) {
  const response = await fetch(`/api/${name}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` },
    body: JSON.stringify(input),
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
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
    }
    element.inert = false;
  });
}
