// Draws state.json once a second. Whatever a seat says goes into text nodes, never into markup.

const BEAT_MS = 1000;
const STALE_MS = 5000;
const STALL_S = 2;
const SHORTEST_SPAN_S = 60;
const MOST_PERIODS_SHOWN = 6;
const SYMBOL_WIDTH = 17;
const MOST_EVENT_ROWS = 50;
const STEPS = ["starting", "fetching", "catching up", "draining", "handing over"];
const UNKNOWN = "–";

const byId = (id) => document.getElementById(id);

function html(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children.filter(Boolean));
  return element;
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Leaves alone what has not changed, so that its text can be selected.
function show(id, children) {
  const parent = byId(id);
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastChild.remove();
}

const number = (value, digits = 0) => value?.toLocaleString("en", { maximumFractionDigits: digits }) ?? UNKNOWN;
const clock = (time) => new Date(time * 1000).toLocaleTimeString("en-GB");
const badge = (tone, text) => html("span", `badge ${tone}`, text);

function duration(seconds) {
  const whole = Math.ceil(seconds);
  return whole < 60 ? `${whole} s` : `${Math.floor(whole / 60)} min ${whole % 60} s`;
}

function size(bytes) {
  const [scale, unit] = bytes >= 1e9 ? [1e9, "GB"] : bytes >= 1e6 ? [1e6, "MB"] : [1e3, "KB"];
  return `${number(bytes / scale, 1)} ${unit}`;
}

// The alarms that say what slows the service, and how the headline puts each.
const CULPRITS = new Map([
  ["replica_unreached", "is out of reach"],
  ["replica_starved", "is starved"],
  ["disk_slow", "has a slow disk"],
  ["link_lossy", "loses packets"],
  ["replica_lagging", "lags"],
]);
const MOST_IN_HEADLINE = 3;

const raises = (seat, name) => seat.alarms.some((alarm) => alarm.name === name);

function culprits({ seats, alarms }) {
  const all = [
    ...seats.flatMap((seat) => [...CULPRITS].filter(([name]) => raises(seat, name)).slice(0, 1)
      .map(([, words]) => `seat ${seat.seat} ${words}`)),
    ...alarms.map(({ member }) => `member ${member} floods`),
  ];
  const more = all.splice(MOST_IN_HEADLINE).length;
  return all.join(", ") + (more > 0 ? `, and ${more} more` : "");
}

function health(state) {
  const { seats, quorum, stalled_s, spare_seats, spare_healthy_seats } = state;
  const named = culprits(state);
  const because = named && `: ${named}`;
  const voting = seats.filter((seat) => seat.voting).length;
  const alarms = seats.flatMap((seat) => seat.alarms).length;
  const accused = seats.find((seat) => seat.accused);
  if (stalled_s > STALL_S) return ["bad", `Stalled for ${duration(stalled_s)}${because}`];
  if (seats.filter((seat) => seat.answers).length < quorum) return ["bad", "Too few wardens answer"];
  if (spare_seats < 0) return ["bad", `Too few seats vote${because}`];
  if (spare_healthy_seats < 0) return ["bad", `Slowed${because}`];
  if (accused) return ["uneasy", `Serving, and replacing seat ${accused.seat}, which was caught lying`];
  if (named) return ["uneasy", `Serving, but ${named}`];
  if (alarms > 0) return ["uneasy", `Serving, with ${alarms} alarm${alarms > 1 ? "s" : ""}`];
  return voting < seats.length ? ["uneasy", "Serving, short of a seat"] : ["good", "Serving"];
}

function figures({ seats, f, quorum, points, journal_size, epoch, spare_seats, spare_healthy_seats }) {
  const figure = (title, value, note) =>
    html("div", "panel", html("h2", "quiet", title), html("strong", "", value), html("p", "quiet", note));
  const { rate, p99_ms } = points.at(-1);
  // A silent warden may be keeping a disk of any age, so then the window is unknown.
  const windows = seats.every((seat) => seat.answers) ? seats.map((seat) => seat.window_of_vulnerability_s) : [];
  return [
    figure("Transfers a second", number(rate), `${number(journal_size)} in the journal`),
    figure("Slowest 1%", p99_ms === null ? UNKNOWN : `${number(p99_ms, 1)} ms`, "from a door's receipt to its answer"),
    figure("Seats voting", `${seats.filter((seat) => seat.voting).length} of ${seats.length}`,
      `${quorum} are needed; epoch ${number(epoch)}`),
    figure("Seats to spare", spare_seats > 0 ? number(spare_seats) : "none",
      spare_seats < 0 ? "too few vote for payments to settle"
        : spare_healthy_seats < 0 ? "before payments stop; they are slowed already"
          : `before payments stop; ${spare_healthy_seats || "none"} at full speed`),
    figure("Window of vulnerability",
      windows.includes("unbounded") ? "unbounded" : windows.length ? duration(Math.max(...windows)) : UNKNOWN,
      `safe while at most ${f} seat${f > 1 ? "s fall" : " falls"} in that time`),
  ];
}

function rebuildProgress({ step, reason, successor }) {
  const bar = STEPS.map((_, index) => html("span", index <= STEPS.indexOf(step) ? "done" : ""));
  return html("div", "schedule rebuild",
    html("p", "heading", html("b", "", `Rebuilding: ${step}`), html("span", "quiet", reason)),
    html("div", "bar", ...bar),
    html("p", "quiet", successor && `to ${successor.variant} on ${successor.host}`));
}

function countdown({ next_rebuild_s, last_rebuild_s }, period_s) {
  const left = Math.min(next_rebuild_s / period_s, 1);
  const bar = [html("span", "done"), html("span")];
  bar[0].style.flexGrow = left;
  bar[1].style.flexGrow = 1 - left;
  return html("div", "schedule good",
    html("p", "heading", html("span", "quiet", "Next rebuild"), html("b", "", `in ${duration(next_rebuild_s)}`)),
    html("div", "bar", ...bar),
    html("p", "quiet", last_rebuild_s !== null && `The last took ${number(last_rebuild_s, 1)} s to its first vote`));
}

function standing(seat) {
  if (!seat.answers) return badge("bad", "Warden silent");
  if (seat.accused) return badge("bad", "Caught lying");
  if (!seat.voting) return badge("bad", "Not voting");
  return seat.alarms.length > 0 ? badge("bad", "Voting, with an alarm") : badge("good", "Voting");
}

function seatCard(seat, { leader, period_s }) {
  const isTroubled = !seat.voting || seat.accused || seat.alarms.length > 0;
  const card = html("article", `panel seat ${isTroubled ? "bad" : seat.rebuild ? "rebuild" : ""}`,
    html("div", "heading",
      html("h3", "", `Seat ${seat.seat}`), seat.seat === leader && badge("leader", "Leader"), standing(seat)));
  if (!seat.answers) {
    card.append(html("p", "quiet", "Nothing is known of this seat. Its replica may serve until its lease ends."));
    return card;
  }
  const observed = (value, unit, alarm, digits = 1) =>
    html("span", raises(seat, alarm) ? "badge bad" : "", value === null ? UNKNOWN : number(value, digits) + unit);
  const facts = {
    Variant: seat.variant,
    Release: seat.releases.replaceAll(",", ", "),
    Host: seat.host,
    Incarnation: number(seat.incarnation),
    Doors: seat.doors_wanted > 0 ? `${seat.doors_serving} of ${seat.doors_wanted} serving` : "in the replica",
    History: `${size(seat.history_bytes)}, ${seat.history_complete ? "complete" : "filling"}`,
    "Disk sync": observed(seat.sync_ms, " ms", "disk_slow"),
    "Replica's delay": observed(seat.delay_ms, " ms", "replica_starved"),
    "Blocks behind": observed(seat.blocks_behind, "", "replica_lagging"),
    "Packet loss": observed(seat.packet_loss && 100 * seat.packet_loss, "%", "link_lossy", 2),
  };
  card.append(
    html("dl", "", ...Object.entries(facts).flatMap(([name, value]) => [html("dt", "", name), html("dd", "", value)])),
    seat.rebuild ? rebuildProgress(seat.rebuild) : countdown(seat, period_s));
  return card;
}

// The least of 1, 2, 4, 6, 8, 10, 20, ... that is not below the value. Each has a round half.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

// Runs of points, with a break wherever nothing is known.
function runs(points, field) {
  const all = [[]];
  for (const point of points) {
    if (point[field] === null) all.push([]);
    else all.at(-1).push(point);
  }
  return all.filter((run) => run.length > 0);
}

// Rebuilds of the same second stand side by side.
function symbol({ kind, seat, time }, events) {
  if (kind === "leader") return [svg("path", { d: "M0 23l5 5-5 5-5-5z" })];
  if (kind === "evidence") return [svg("path", { d: "M0 36l6 10h-12z" })];
  const seats = events.filter((other) => other.kind === kind && other.time === time).map((other) => other.seat);
  const x = SYMBOL_WIDTH * (seats.indexOf(seat) - (seats.length - 1) / 2);
  return [svg("circle", { cx: x, cy: 12, r: 8 }), svg("text", { x, y: 15.5, "text-anchor": "middle" }, seat)];
}

// With a short period, the marks of 20 minutes would hide the curves.
function recent({ points, events, time, period_s }) {
  const isRecent = (one) => one.time > time - MOST_PERIODS_SHOWN * period_s;
  return { points: points.filter(isRecent), events: events.filter(isRecent), time };
}

function drawChart(id, field, { points, events, time }, { hasSymbols, hasTimes }) {
  const { width, height } = byId(id).getBoundingClientRect();
  const plot = { left: 52, right: width - 10, top: hasSymbols ? 50 : 12, bottom: height - (hasTimes ? 22 : 8) };
  const start = Math.min(points[0].time, time - SHORTEST_SPAN_S);
  const most = roundUp(Math.max(2, ...points.map((point) => point[field] ?? 0)));
  const x = (at) => plot.left + ((at - start) / (time - start)) * (plot.right - plot.left);
  const y = (value) => plot.bottom - (value / most) * (plot.bottom - plot.top);

  const parts = [0, most / 2, most].flatMap((value) => [
    svg("line", { class: "grid", x1: plot.left, x2: plot.right, y1: y(value), y2: y(value) }),
    svg("text", { x: plot.left - 8, y: y(value) + 4, "text-anchor": "end" }, number(value)),
  ]);
  for (const run of runs(points, field)) {
    const curve = `M${run.map((point) => `${x(point.time)},${y(point[field])}`).join("L")}h0`;
    parts.push(svg("path", { class: "area", d: `${curve}V${plot.bottom}H${x(run[0].time)}z` }),
      svg("path", { class: "curve", d: curve }));
  }
  for (const event of events.filter(({ kind }) => kind !== "alarm")) {
    parts.push(svg("g", { class: `mark ${event.kind}`, transform: `translate(${x(event.time)})` },
      svg("title", {}, `${clock(event.time)} Seat ${event.seat} ${event.text}`),
      svg("line", { y1: hasSymbols ? 20 : plot.top, y2: plot.bottom }),
      ...(hasSymbols ? symbol(event, events) : [])));
  }
  const tick = [10, 30, 60, 120, 300].find((step) => x(start + step) - plot.left > 110) ?? 600;
  for (let at = Math.ceil(start / tick) * tick; hasTimes && x(at) < plot.right - 20; at += tick) {
    parts.push(svg("text", { x: x(at), y: height - 4, "text-anchor": "middle" }, clock(at)));
  }
  byId(id).replaceChildren(...parts);
}

// Each cell is shaded by its share of the row, so that the stage to look into stands out.
function stageRow(title, stages) {
  const all = Object.values(stages).reduce((sum, ms) => sum + ms, 0);
  const cells = Object.values(stages).map((ms) => {
    const cell = html('td', '', ms.toFixed(2));
    cell.style.setProperty('--share', `${Math.round((60 * ms) / (all || 1))}%`);
    return cell;
  });
  return html('tr', '', html('th', '', title), ...cells, html('td', '', html('b', '', all.toFixed(2))));
}

function stageTable({seats}) {
  const traced = seats.filter((seat) => seat.stages_ms);
  if (traced.length === 0) return [html('tr', '', html('th', '', 'No request has been sampled lately.'))];
  const names = ['', ...Object.keys(traced[0].stages_ms), 'all'];
  return [
    html('tr', '', ...names.map((name) => html('th', '', name.replace('_', ' ')))),
    ...traced.map((seat) => stageRow(`Through seat ${seat.seat}`, seat.stages_ms)),
    ...traced.filter((seat) => seat.slowest_stages_ms)
        .map((seat) => stageRow(`Through seat ${seat.seat}, slowest of each 100`, seat.slowest_stages_ms)),
  ];
}

function clearing({ ledger, entry_rates }) {
  if (!ledger) return [html("li", "quiet", "Too few seats answer.")];
  const fact = (name, value) => html("li", "", html("span", "quiet", `${name} `), html("b", "", value));
  const kinds = Object.entries(entry_rates).filter(([, rate]) => rate > 0).sort(([, a], [, b]) => b - a);
  return [
    fact("Version", number(ledger.version)),
    fact("Open window", number(ledger.open_window)),
    fact("Closed and unsettled", number(ledger.unsettled_windows)),
    fact("Suspended members", `${number(ledger.suspended_members)} of ${number(ledger.members)}`),
    fact("Open holds", number(ledger.open_holds)),
    fact("Entries a second", kinds.map(([kind, rate]) => `${kind.replace("_", " ")} ${number(rate)}`).join(", ") || UNKNOWN),
  ];
}

function troubles({ seats, evidence, alarms: ofMembers }) {
  const row = (who, { name, detail }) =>
    html("li", "", badge("alarm", who), html("span", "", html("b", "", name), ` ${detail}`));
  const alarms = [
    ...ofMembers.map((alarm) => row(`Member ${alarm.member}`, alarm)),
    ...seats.flatMap(({ seat, alarms }) => alarms.map((alarm) => row(`Seat ${seat}`, alarm))),
  ];
  const proofs = evidence.map(({ seat, incarnation, height, blocks }) => {
    const isReplaced = seats[seat].incarnation > incarnation;
    const [first, second] = blocks.map((block) => html("code", "", block.slice(0, 10)));
    return html("li", "", badge(isReplaced ? "quiet" : "evidence", `Seat ${seat}`),
      html("span", "", html("b", "", "Proved to have voted twice. "),
        `Incarnation ${incarnation} signed both `, first, " and ", second, ` as block ${number(height)}.`,
        isReplaced && " It has been replaced."));
  });
  return [...(alarms.length ? alarms : [html("li", "quiet", "No alarm is raised.")]), ...proofs];
}

function happenings({ events }) {
  const rows = events.slice(-MOST_EVENT_ROWS).reverse().map(({ time, kind, seat, text }) =>
    html("li", "", html("time", "", clock(time)), badge(kind, `Seat ${seat}`), html("span", "", text)));
  return rows.length ? rows : [html("li", "quiet", "Nothing yet.")];
}

function showHealth(tone, text) {
  byId("health").className = tone;
  if (byId("health").textContent !== text) byId("health").textContent = text;
  document.title = `Keelhold: ${text}`;
}

function draw(state) {
  showHealth(...health(state));
  byId("cluster").textContent = `cluster ${state.cluster.slice(0, 8)}`;
  show("figures", figures(state));
  show("seats", state.seats.map((seat) => seatCard(seat, state)));
  drawChart("rate", "rate", recent(state), { hasSymbols: true });
  drawChart("p99", "p99_ms", recent(state), { hasTimes: true });
  show('stages', stageTable(state));
  show("ledger", clearing(state));
  show("alarms", troubles(state));
  show("events", happenings(state));
}

async function watch() {
  let shown = { time: null, since: performance.now() };
  for (;;) {
    const state = await fetch("state.json", { signal: AbortSignal.timeout(STALE_MS) })
      .then((response) => response.json()).catch(() => null);
    if (state && state.time !== shown.time) {
      shown = { time: state.time, since: performance.now() };
      draw(state);
    }
    // An old picture must never pass for the present.
    const isStale = performance.now() - shown.since > STALE_MS;
    document.body.classList.toggle("stale", isStale);
    if (isStale) showHealth("bad", "The console does not answer");
    await new Promise((resume) => setTimeout(resume, BEAT_MS / 2));
  }
}

watch();
