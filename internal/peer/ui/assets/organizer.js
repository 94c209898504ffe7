// What is known about the sender of an invitation. Anybody can sign a festival's name with a key of their own.

import { getElement, setTexts } from "./page.js";

// renderOrganizer takes the result of "preview". A link that replaces an invitation needs a second confirmation.
export function renderOrganizer({ organizer }, isFromLink) {
  const { servers, is_current: isCurrent, is_other: isOther, current_name: currentName } = organizer;
  const current = currentName ? `“${currentName}”` : "your current download";
  const advice = isFromLink ? " Continue only if you have just opened this link yourself, in a message from an organizer whom you trust." : "";
  setTexts({
    organizer: isCurrent
      ? `This invitation is signed by the organizer of ${current}. It replaces the one that this computer uses, and your progress is kept.${advice}`
      : `The name above is what the sender claims; Pollen cannot verify it. The sender's server is ${servers.join(", ")}.${advice}`,
    replacement: isOther ? `This is not the organizer of ${current}. If you start, Pollen stops that download. Its files stay, and its invitation continues it.` : "",
    "replacement-label": isCurrent ? "Replace this computer's invitation" : `Stop ${current}, and join this one instead`,
  });
  const needsConsent = isFromLink && (isCurrent || isOther);
  getElement("replacement-option").hidden = !needsConsent;
  getElement("replacement-consent").required = needsConsent;
}
