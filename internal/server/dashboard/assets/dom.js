// Builds and updates elements. Text from the server only ever becomes text nodes and attribute values.

export const getElement = (id) => document.getElementById(id);

export function createElement(name, attributes = {}, ...children) {
  const element = document.createElement(name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.append(...children);
  return element;
}

// updateChildren changes only the nodes that differ, so that the selection, the focus and open menus stay.
export function updateChildren(parent, children) {
  const nodes = children.map((child) => (child instanceof Node ? child : new Text(child)));
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (!current.cloneNode().isEqualNode(node.cloneNode())) current.replaceWith(node);
    else updateChildren(current, [...node.childNodes]);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

export function setTexts(texts) {
  Object.entries(texts).forEach(([id, text]) => updateChildren(getElement(id), [text]));
}

export const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, ...[cell].flat())));
export const createTag = (text, tone = "") => createElement("span", { class: `tag ${tone}` }, text);
export const createDetail = (...children) => createElement("div", { class: "muted" }, ...children);

const ANSWER_TIMEOUT_MS = 10000;

function explainFailure(error) {
  throw error.name === "AbortError" ? error : new Error("the server does not answer");
}

// fetchJSON fails without an answer in time, so that no request can stop the page's refreshes.
export async function fetchJSON(path, ...abortSignals) {
  const response = await fetch(path, { signal: AbortSignal.any([AbortSignal.timeout(ANSWER_TIMEOUT_MS), ...abortSignals]) }).catch(explainFailure);
  if (!response.ok) throw new Error((await response.text().catch(explainFailure)).trim());
  return response.json().catch(explainFailure);
}
