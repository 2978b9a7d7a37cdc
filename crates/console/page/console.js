// Draws what /api says. Text from the lake only ever becomes a text node: nothing here parses HTML.

const REFRESH_MS = 2000;
const FILES_REFRESH_MS = 30000;
/** Twice the usual distance between checkpoints. */
const LATE_POSITIONS = 64;

const $ = (id) => document.getElementById(id);

/** `h("a.tag", {href}, ...children)` makes an element. */
function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  classes.forEach((name) => element.classList.add(name));
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  element.append(...children.flat());
  return element;
}

// Numbers and names as people read them. Times are in microseconds.

const count = (n) => n.toLocaleString("en");
const rate = (n) => n.toFixed(n === 0 || n >= 10 ? 0 : n >= 1 ? 1 : 2);
const date = (time) => new Date(time / 1000).toLocaleString("sv", { timeZone: "UTC" });
const ago = (time, now) => (now - time < 2e6 ? "just now" : `${span((now - time) / 1e6)} ago`);

function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log2(n || 1) / 10));
  return `${+(n / 1024 ** power).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function span(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => seconds >= size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

function typeOf(field) {
  return field.uuid ? "uuid" : spell(field.type);
}

/** A type, an operation or a transform, which is a word or `{word: details}`. */
function spell(value) {
  if (value?.constructor !== Object) return String(value);
  const inside = (details) => {
    if (details?.name !== undefined) return `${details.name}: ${typeOf(details)}`;
    if (details === null || typeof details !== "object") return details;
    return Object.values(details).map(inside).filter((part) => part !== null).join(", ");
  };
  const [[word, details]] = Object.entries(value);
  return `${word}(${inside(details)})`;
}

// Parts.

const title = (text, note = "") => h("h2", text, h("small", note));
const href = (name) => `#${encodeURIComponent(name)}`;
const button = (text, enabled, onclick) => h("button", { disabled: !enabled, onclick }, text);
const lag = (n) => h(n > LATE_POSITIONS ? "span.late" : "span", count(n));
const figures = (pairs) =>
  h("div.figures", pairs.map(([label, value]) => h("div", h("small", label), h("b", value))));

/** A heading that starts with `>` sets its column to the right. */
function grid(headings, rows) {
  const cell = (tag, column, content) =>
    h(headings[column].startsWith(">") ? `${tag}.number` : tag, content);
  const head = headings.map((text, column) => cell("th", column, text.replace(">", "")));
  const body = rows.map((row) => h("tr", row.map((content, column) => cell("td", column, content))));
  return h("table", h("tr", head), body);
}

function bar(side, value, most) {
  const element = h("i", { title: count(value) });
  element.style[side] = value ? `max(2px, ${(100 * value) / most}%)` : 0;
  return element;
}

/** Labelled bars, from `[label, value, text]`. */
function ranking(rows) {
  const most = Math.max(...rows.map(([, value]) => value));
  return rows.map(([label, value, text]) =>
    h("div.ranked", h("span", { title: label }, label), bar("width", value, most), h("span.number", text)));
}

// Panels.

const state = { offset: 0, until: null };
const chosen = () => decodeURIComponent(location.hash.slice(1));
const fill = (id, ...children) => $(id).replaceChildren(...children.flat());

function drawServers({ relays, stores }) {
  const chip = ({ address, health, milliseconds }) => {
    const name = address.replace(/^https?:\/\//, "");
    const tip = `${health}, ${milliseconds.toFixed(0)} ms`;
    return h(`span.server.${health}`, { title: tip }, health === "healthy" ? name : `${name} ${health}`);
  };
  const label = relays === null ? "Relays unknown" : relays.length ? "Relays" : "No relays";
  fill("servers", h("b", label), (relays ?? []).map(chip), stores.length ? h("b", "Store") : [], stores.map(chip));
}

function drawStatus({ is_well, problems, servers, worst_tables, examined_within_seconds }) {
  const running = (role) => servers.filter((it) => it.role === role && it.state === "running").length;
  const behind = ({ name, small_files, unresolved_keys, error }) =>
    h("a.tag", { href: href(name) },
      `${name}: ${error ? "unreadable" : `${count(small_files)} small files, ${count(unresolved_keys)} unresolved keys`}`);
  const facts = h("small", `Maintainers running: ${running("maintainer")}.`,
    ` Every table was checked within the last ${span(Math.max(1, examined_within_seconds))}.`,
    worst_tables.length ? [" Furthest behind:", ...worst_tables.map(behind)] : []);
  const problem = ({ detail, remedy }) => h("p", h("span.error", `${detail}.`), h("br"), remedy);
  fill("status", is_well ? [h("b", "The lake is well. "), facts]
    : h("div.card", title("The lake is not well"), problems.map(problem), facts));
}

function drawTables({ lake, now, total, matching, page_size, tables }) {
  const turn = (pages) => () => {
    state.offset = Math.max(0, state.offset + pages * page_size);
    panels.tables.restart();
  };
  const last = state.offset + tables.length;
  const link = (table) =>
    h("a", { href: href(table.name), ariaCurrent: String(table.name === chosen()) },
      h("span", table.name),
      table.error ? h("small.error", "error") : h("small", table.commits_per_second ? `${rate(table.commits_per_second)}/s` : ""));
  const row = (table) => [
    h("a", { href: href(table.name) }, table.name),
    ...(table.error ? [h("span.error", { title: table.error }, table.error)] : [
      ago(table.time, now), rate(table.commits_per_second), count(table.version), count(table.rows),
      count(table.files), bytes(table.bytes), lag(table.checkpoint_lag), count(table.pin_count),
      table.checked === null ? "not yet" : ago(table.checked, now),
    ]),
  ];
  fill("lake", lake);
  fill("tables", tables.map(link), h("div.pager",
    h("small", tables.length ? `${count(state.offset + 1)}–${count(last)} of ${count(matching)}` : "No tables"),
    button("‹", state.offset > 0, turn(-1)), button("›", last < matching, turn(1))));
  const sum = (field) => tables.reduce((sum, table) => sum + (table[field] ?? 0), 0);
  const headings = ["Table", "Last commit", ">Commits/s", ">Version", ">Stored rows", ">Files", ">Size", ">Checkpoint lag", ">Pins", "Checked"];
  fill("overview", h("h1", "Tables"),
    figures([["In the lake", count(total)], ["Commits/s on this page", rate(sum("commits_per_second"))], ["Size of this page", bytes(sum("bytes"))]]),
    h("div.card", grid(headings, tables.map(row))));
}

function drawTable(table) {
  const { per_second, busiest, writer_count } = table.activity;
  const seconds = per_second.length;
  const peak = Math.max(...per_second);
  fill("summary", h("h1", chosen()),
    h("small", `Last commit ${ago(table.time, table.now)} · readable from version ${count(table.oldest)} · id ${table.id}`),
    figures([
      ["Version", count(table.version)],
      ["Commits/s", rate(per_second.reduce((a, b) => a + b) / seconds)],
      ["Stored rows", count(table.rows)],
      ["Files", count(table.files)],
      ["Size", bytes(table.bytes)],
      ["Checkpoint lag", [lag(table.checkpoint_lag), h("small", " positions")]],
    ]));
  fill("rate", title("Commits per second", `peak ${count(peak)}`),
    h("div.bars", per_second.map((n) => bar("height", n, peak))),
    h("div.axis", h("small", `${seconds} s ago`), h("small", "now")));
  fill("writers", title("By whom", `${count(writer_count)} in the last ${seconds} s`),
    ranking(busiest.map(({ name, commits }) => [name, commits, `${rate(commits / seconds)}/s`])));
  drawDefinition(table);
}

function drawDefinition({ definition, pins, now }) {
  const partition = ({ transform }) => (transform === "identity" ? "partition" : `partition by ${spell(transform)}`);
  const tags = ({ id }) => [
    ...(definition.key.includes(id) ? ["key"] : []),
    ...definition.partition_by.filter((by) => by.source === id).map(partition),
  ].map((text) => h("span.tag", text));
  const column = (field) => {
    const type = typeOf(field) + (field.nullable ? "" : " not null");
    return [[field.name, " ", ...tags(field)], h("span.faint", { title: type }, type)];
  };
  const pin = ({ name, version, expires }) =>
    [name ?? "unnamed", count(version), expires > now ? `in ${span((expires - now) / 1e6)}` : "lapsed"];
  const { retention, grace } = definition;
  fill("definition",
    title("Schema", `retention ${span(retention.secs)} · grace ${span(grace.secs)}`),
    grid(["Column", "Type"], definition.fields.map(column)),
    title("Pins", pins.length ? "" : "none"),
    pins.length ? grid(["Name", ">Version", ">Expires"], pins.map(pin)) : []);
}

function drawFiles({ total, measured, limits, counts }) {
  const label = (i) => (i < limits.length ? `under ${bytes(limits[i])}` : "larger");
  fill("files", title("File sizes", measured < total ? `newest ${count(measured)}` : `all ${count(total)}`),
    ranking(counts.map((n, i) => [label(i), n, count(n)])));
}

function drawHistory({ commits, has_older }) {
  const show = (until) => () => {
    state.until = until;
    panels.history.restart();
  };
  const change = (added, removed) =>
    [added && `+${count(added)}`, removed === null ? "−?" : removed && `−${count(removed)}`].filter(Boolean).join(" ");
  const sibling = (name) => (name === null ? h("span.tag", "dropped") : h("a.tag", { href: href(name) }, name));
  const row = (commit) => [
    count(commit.version), h("span.faint", date(commit.time)), spell(commit.operation),
    h("span", { title: commit.author }, commit.author),
    ["compact", "resolve"].includes(commit.operation) ? "" : change(commit.rows_added, commit.rows_deleted),
    change(commit.files_added, commit.files_removed), h("div.tags", commit.siblings.map(sibling)),
  ];
  fill("history", title("History", state.until === null ? "live" : `up to version ${count(state.until)}`),
    grid(["Version", "UTC", "Operation", "By", ">Rows", ">Files", "Together with"], commits.map(row)),
    h("div.pager", h("small"), button("Latest", state.until !== null, show(null)),
      button("Older", has_older, show(commits.at(-1)?.version - 1))));
}

// Asking.

async function ask(path, signal) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(`api/${path}`, { headers, signal });
  $("console").hidden = response.status === 401;
  $("login").hidden = response.status !== 401;
  if (!response.ok) throw new Error((await response.text()) || response.statusText);
  return response.json();
}

/** Keeps the elements with these ids drawn, one question at a time, while the page is in view. */
function panel(ids, path, draw, every = REFRESH_MS) {
  let timer, asking, drawn;
  async function restart() {
    clearTimeout(timer);
    asking?.abort();
    const { signal } = (asking = new AbortController());
    if (!path() || document.hidden) return;
    if (drawn !== path() && ids[0] !== "tables") ids.forEach((id) => fill(id, h("small", "Reading…")));
    let wait = every;
    try {
      draw(await ask(path(), signal));
    } catch (error) {
      if (signal.aborted) return;
      ids.forEach((id) => fill(id, h("span.error", error.message)));
      wait = REFRESH_MS;
    }
    drawn = path();
    timer = setTimeout(restart, wait);
  }
  return { restart };
}

const ofTable = (rest) => chosen() && `tables/${encodeURIComponent(chosen())}${rest}`;
const listing = () => `tables?${new URLSearchParams({ contains: $("search").value, offset: state.offset })}`;
const panels = {
  servers: panel(["servers"], () => "servers", drawServers),
  status: panel(["status"], () => "status", drawStatus),
  tables: panel(["tables", "overview"], listing, drawTables),
  table: panel(["summary", "rate", "writers", "definition"], () => ofTable(""), drawTable),
  files: panel(["files"], () => ofTable("/files"), drawFiles, FILES_REFRESH_MS),
  history: panel(["history"], () => ofTable(state.until === null ? "/history" : `/history?until=${state.until}`), drawHistory),
};

/** Keeps the token of a printed link, and takes it out of the address bar. */
function takeToken() {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (!token) return;
  sessionStorage.setItem("token", token);
  window.history.replaceState(null, "", location.pathname);
}

function refresh() {
  takeToken();
  $("overview").hidden = Boolean(chosen());
  $("table").hidden = !chosen();
  document.title = [chosen(), "Ledgerline"].filter(Boolean).join(" · ");
  Object.values(panels).forEach((panel) => panel.restart());
}

window.onhashchange = () => {
  state.until = null;
  refresh();
};
document.onvisibilitychange = refresh;
$("search").oninput = () => {
  state.offset = 0;
  panels.tables.restart();
};
$("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", $("token").value.replace(/[^!-~]/g, ""));
  refresh();
};
refresh();
