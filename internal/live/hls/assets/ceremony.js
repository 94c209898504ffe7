// Shows the announced title and a countdown, and lets the member reserve its connection.

const SECONDS_PER_DAY = 86_400;
const getElement = (id) => document.getElementById(id);
// Other screens cannot change anything.
const isOnMemberDevice = ["127.0.0.1", "localhost", "[::1]"].includes(location.hostname);

function formatCountdown(seconds) {
  const dayCount = Math.floor(seconds / SECONDS_PER_DAY);
  const time = new Date(1000 * (seconds % SECONDS_PER_DAY)).toISOString().slice(11, 19);
  return dayCount === 0 ? time : `${dayCount} ${dayCount === 1 ? "day" : "days"}, ${time}`;
}

export function renderCeremony({ ceremony, state, playlist }) {
  if (!playlist) {
    return; // The member has not answered.
  }
  document.title = ceremony?.title || "Pollen live";
  getElement("title").textContent = ceremony?.title || "Live";
  const seconds = Math.ceil((ceremony?.start ?? 0) - Date.now() / 1000);
  getElement("ceremony").hidden = seconds <= 0 || state === "playing";
  if (seconds > 0) {
    getElement("countdown").textContent = `Starts in ${formatCountdown(seconds)}`;
    getElement("start").textContent = new Date(1000 * ceremony.start).toLocaleString([], { dateStyle: "full", timeStyle: "short" });
    if (!getElement("reserved").disabled) {
      getElement("reserved").checked = ceremony.reserved;
    }
  }
}

export function connectReservation() {
  const checkbox = getElement("reserved");
  getElement("reservation").hidden = !isOnMemberDevice;
  checkbox.addEventListener("change", async () => {
    checkbox.disabled = true;
    const request = { method: "POST", body: new URLSearchParams({ reserved: checkbox.checked }) };
    const cause = await fetch("reservation", request).then((response) => response.ok ? "" : response.text(), () => "Pollen is not running");
    Object.assign(getElement("reservation-error"), { textContent: `Not saved: ${cause}`, hidden: !cause });
    checkbox.disabled = false;
  });
}
