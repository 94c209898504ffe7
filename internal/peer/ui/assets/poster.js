// A film's poster. Without artwork it is the title on colours that the title determines.

import { createElement } from "./page.js";

export function createPoster() {
  const poster = createElement("div", { className: "poster" });
  const image = createElement("img", { alt: "", loading: "lazy", decoding: "async", hidden: true });
  image.addEventListener("error", () => { image.hidden = true; });
  poster.append(createElement("span", { className: "poster-title", ariaHidden: true }), image);
  return poster;
}

export function renderPoster(poster, { title, poster_url }, baseURL) {
  const [label, image] = poster.children;
  const hash = [...title].reduce((sum, character) => Math.imul(sum ^ character.codePointAt(0), 16777619) >>> 0, 2166136261);
  poster.style.setProperty("--hue", hash % 360);
  poster.style.setProperty("--shift", `${15 + ((hash >>> 9) % 70)}%`);
  poster.style.setProperty("--word-length", Math.max(...title.split(" ").map((word) => word.length)));
  label.textContent = title;
  const source = poster_url ? baseURL + poster_url : "";
  if (source === (image.dataset.source ?? "")) return;
  Object.assign(image, { hidden: !source }).dataset.source = source;
  if (source) image.src = source;
}
