// Polls the REST API and renders it. Values reach the page only as text nodes and properties.

const POLL_INTERVAL_MILLIS = 2000;
const FIRST_BUCKET_NANOS = 2 ** 14;
const MAX_VALUE_LENGTH = 140;
const GOLDEN_ANGLE_DEGREES = 137.5;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatBytes = (bytes) =>
  bytes < 1e9 ? `${(bytes / 1e6).toFixed(1)} MB` : `${(bytes / 1e9).toFixed(1)} GB`;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** `columns` maps each heading to a function from a row to that cell's text or element. */
function createTable(rows, columns) {
  if (rows.length === 0) return createElement("p", {}, "None");
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createRow("th", Object.keys(columns)),
    ...rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row)))),
  );
}

function colorByShard(element, shardId) {
  element.style.background = `oklch(0.78 0.12 ${(250 + shardId * GOLDEN_ANGLE_DEGREES) % 360})`;
  return element;
}

async function fetchJson(path, body) {
  const headers = { "Content-Type": "application/json" };
  const options = body ? { method: "POST", headers, body: JSON.stringify(body) } : {};
  const response = await fetch(new URL(path, location.origin), options);
  const json = await response.json();
  if (!response.ok) throw new Error(json.error.reason);
  return json;
}

function createGeneration(generation, indexMoves) {
  const slots = generation.shards_by_slot.map((shardId, slot) => {
    const isMoving = indexMoves.some((move) => move.generation === generation.number && move.slot === slot);
    const properties = { className: isMoving ? "slot moving" : "slot", title: `slot ${slot}: shard ${shardId}` };
    return colorByShard(createElement("span", properties), shardId);
  });
  return createElement(
    "div",
    { className: "generation" },
    createElement("p", {}, `Generation ${generation.number}, ${generation.state}`),
    createElement("div", { className: "slots" }, ...slots),
  );
}

function createIndex(index, moves) {
  const indexMoves = moves.filter((move) => move.index === index.name);
  return createElement(
    "div",
    {},
    createElement("h3", {}, `${index.name}: ${formatCount(index.document_count)} documents`),
    ...index.generations.map((generation) => createGeneration(generation, indexMoves)),
    createTable(index.shards, {
      Shard: (shard) => colorByShard(createElement("span", { className: "shard" }, shard.id), Number(shard.id)),
      Health: (shard) => shard.health,
      Leader: (shard) => shard.leader ?? "none",
      Replicas: (shard) => shard.replicas.join(", "),
      Partitions: (shard) => shard.partition_count,
      Size: (shard) => formatBytes(shard.size_bytes),
    }),
  );
}

function renderCluster(cluster) {
  Object.assign(getElement("health"), { className: `badge ${cluster.health}`, textContent: cluster.health });
  getElement("summary").textContent = `${cluster.nodes.length} nodes, controller ${cluster.controller}`;
  getElement("indices").replaceChildren(...cluster.indices.map((index) => createIndex(index, cluster.moves)));
  getElement("nodes").replaceChildren(
    createTable(cluster.nodes, {
      Node: (node) => node.name,
      Zone: (node) => node.zone,
      State: (node) => (node.reachable ? node.state : "unreachable"),
      Replicas: (node) => node.replica_count,
      Leaders: (node) => node.leader_count,
      Documents: (node) => formatCount(node.document_count),
      Size: (node) => formatBytes(node.size_bytes),
    }),
  );
  getElement("moves").replaceChildren(
    createTable(cluster.moves, {
      Partition: (move) => `${move.index} ${move.generation}-${move.slot}`,
      Shards: (move) => `${move.source_shard} → ${move.target_shard}`,
      Phase: (move) => move.phase,
      Copied: (move) => `${formatBytes(move.copied_bytes)} of ${formatBytes(move.total_bytes)}`,
      "Time left": ({ estimated_remaining_millis: millis }) =>
        millis == null ? "unknown" : `${Math.ceil(millis / 1000)} s`,
    }),
  );
  renderIndexChoices(cluster.indices.map((index) => index.name));
}

/** Leaves an unchanged list alone, because replacing it would close it under the user's pointer. */
function renderIndexChoices(names) {
  const select = getElement("search-index");
  if (String([...select.options].map((option) => option.value)) !== String(names)) {
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === select.value)));
  }
}

/** Returns the upper bound of the bucket that holds the p99 of the samples between two polls. */
function formatP99(histogram, previousHistogram) {
  const counts = histogram.buckets.map((count, bucket) => count - previousHistogram.buckets[bucket]);
  let remainingCount = 0.99 * counts.reduce((sum, count) => sum + count, 0);
  if (remainingCount <= 0) return "–";
  const bucket = counts.findIndex((count) => (remainingCount -= count) <= 0);
  return `≤ ${((FIRST_BUCKET_NANOS * 2 ** bucket) / 1e6).toLocaleString("en", { maximumFractionDigits: 1 })} ms`;
}

function renderLoad(stats, previous) {
  const seconds = (stats.process.uptime_millis - previous.process.uptime_millis) / 1000;
  const figures = {};
  for (const name of ["simple", "expensive"]) {
    const latency = stats.search.classes[name].latency;
    const previousLatency = previous.search.classes[name].latency;
    figures[`${name} searches/s`] = seconds > 0 ? formatCount((latency.count - previousLatency.count) / seconds) : "–";
    figures[`${name} p99`] = formatP99(latency, previousLatency);
    figures[`${name} rejected`] = formatCount(stats.search.classes[name].rejected);
  }
  figures["writes rejected"] = formatCount(stats.writes.rejected);
  figures["buffered documents"] = formatCount(stats.indexing.buffered_documents);
  figures["indexing lag"] = `${(stats.indexing.lag_millis / 1000).toFixed(1)} s${stats.indexing.paused ? ", paused" : ""}`;
  getElement("load-heading").textContent = `Load on ${stats.node}`;
  getElement("load").replaceChildren(
    ...Object.entries(figures).map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

function formatSource(source) {
  return Object.entries(source)
    .map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)])
    .map(([name, text]) => `${name}: ${text.length > MAX_VALUE_LENGTH ? `${text.slice(0, MAX_VALUE_LENGTH)}…` : text}`)
    .join(" · ");
}

function findTextFields(mapping, prefix = "") {
  return Object.entries(mapping.properties ?? {}).flatMap(([name, field]) =>
    field.type === "text" && field.index !== false ? [prefix + name] : findTextFields(field, `${prefix}${name}.`),
  );
}

async function runSearch() {
  const index = getElement("search-index").value;
  const text = getElement("search-text").value.trim();
  const indexPath = `/${encodeURIComponent(index)}`;
  const fields = findTextFields((await fetchJson(`${indexPath}/_mapping`))[index].mappings);
  const query = text ? { multi_match: { query: text, fields } } : { match_all: {} };
  const { took, hits } = await fetchJson(`${indexPath}/_search`, { query });
  const suffix = hits.total.relation === "gte" ? "+" : "";
  getElement("search-summary").textContent = `${formatCount(hits.total.value)}${suffix} hits in ${took} ms`;
  getElement("hits").replaceChildren(
    createTable(hits.hits, {
      Id: (hit) => hit._id,
      Score: (hit) => hit._score.toFixed(2),
      Source: (hit) => formatSource(hit._source),
    }),
  );
}

async function pollForever() {
  let previousStats;
  for (;;) {
    try {
      const stats = await fetchJson("/_kavra/stats");
      renderLoad(stats, previousStats ?? stats);
      previousStats = stats;
      renderCluster(await fetchJson("/_kavra/cluster"));
      getElement("error").textContent = "";
    } catch (error) {
      getElement("error").textContent = `Not up to date: ${error.message}`;
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch().catch((error) => (getElement("search-summary").textContent = error.message));
});
pollForever();
