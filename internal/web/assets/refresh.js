// Keeps the view up to date while it is visible. Elements are changed in place, so they keep their focus, scrolling and typed text.
const main = document.querySelector("main");
let pressed = false;

function schedule() {
  const seconds = Number(main.dataset.refresh);
  if (seconds > 0) setTimeout(refresh, seconds * 1000);
}

const selecting = () => !getSelection().isCollapsed;
const atEnd = (log) => log.scrollTop + log.clientHeight >= log.scrollHeight - 4;

function showPauses() {
  const still = !Number(main.dataset.refresh);
  document.getElementById("paused").hidden = still || !selecting();
  document.getElementById("reading").hidden = still || selecting() || [...main.querySelectorAll("pre.live")].every(atEnd);
}

async function refresh() {
  if (!document.hidden && !selecting()) {
    // A link that stalls gives no error.
    const stale = document.getElementById("stale");
    const late = setTimeout(() => (stale.hidden = false), 10_000);
    const response = await fetch(location.href, { signal: AbortSignal.timeout(60_000) }).catch(() => null);
    const text = response?.status < 500 ? await response.text().catch(() => "") : "";
    clearTimeout(late);
    const page = new DOMParser().parseFromString(text, "text/html");
    const fresh = page.querySelector("main");
    stale.hidden = Boolean(fresh);
    if (fresh) document.title = page.title;
    if (fresh && !selecting() && !pressed) update(fresh);
  }
  schedule();
}

// A log that shows its end goes on showing it. One that has been scrolled back stays as it is.
function update(fresh) {
  const read = [...main.querySelectorAll("pre")].filter((log) => !atEnd(log));
  morph(main, fresh, read);
  for (const log of main.querySelectorAll("pre")) if (!read.includes(log)) log.scrollTop = log.scrollHeight;
  showPauses();
}

// A link or a form never turns into one that does something else.
const identity = (node) => [node.nodeName, node.getAttribute?.("id"), node.getAttribute?.("href")].join();

function morph(old, fresh, kept) {
  if (kept.includes(old) || old.isEqualNode(fresh)) return;
  if (old.nodeType !== Node.ELEMENT_NODE) {
    old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) if (name !== "open" && !fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  // No node is moved, since that would drop its focus. One with an id that is still wanted is not passed over.
  const wanted = new Set([...fresh.children].filter((child) => child.hasAttribute("id")).map(identity));
  let at = old.firstChild;
  for (const child of [...fresh.childNodes]) {
    const key = identity(child);
    let match = at;
    while (match && identity(match) !== key && !wanted.has(identity(match)) && child.nodeType === Node.ELEMENT_NODE) match = match.nextSibling;
    if (!match || identity(match) !== key) {
      old.insertBefore(child, at);
      continue;
    }
    while (at !== match) (at = at.nextSibling).previousSibling.remove();
    morph(match, child, kept);
    at = match.nextSibling;
  }
  while (at?.nextSibling) at.nextSibling.remove();
  at?.remove();
}

// Times are in UTC, as the command line and the report's boxes take them.
const clock = (ms) => `${new Date(ms).toISOString().slice(11, 16)} UTC`;

// Pointing at a chart gives its figures at that time.
function readChart(event) {
  const tip = document.getElementById("tip");
  const chart = event.target.closest?.("svg[data-figures]");
  tip.hidden = !chart;
  if (!chart) return;
  const box = chart.getBoundingClientRect();
  const figures = chart.dataset.figures.split("|");
  const i = Math.max(0, Math.min(Math.floor(((event.clientX - box.left) / box.width) * figures.length), figures.length - 1));
  tip.textContent = `${clock(Number(chart.dataset.from) + i * chart.dataset.step)}: ${figures[i] || "nothing recorded"}`;
  tip.style.left = `${Math.max(0, Math.min(event.clientX - tip.offsetWidth / 2, innerWidth - tip.offsetWidth))}px`;
  tip.style.top = `${box.top - tip.offsetHeight - 4}px`;
}

for (const log of main.querySelectorAll("pre")) log.scrollTop = log.scrollHeight;
for (const event of ["selectionchange", "scroll"]) document.addEventListener(event, () => setTimeout(showPauses), true);
for (const event of ["pointerdown", "pointermove", "pointerup", "pointercancel", "contextmenu"]) {
  document.addEventListener(event, (e) => (pressed = e.buttons > 0 && e.type !== "contextmenu"));
}
for (const event of ["pointerdown", "pointermove"]) document.addEventListener(event, readChart);
schedule();
