// Polls the REST API and renders it. Values reach the page only as text nodes and properties.

const POLL_INTERVAL_MILLIS = 2000;
const POLL_TIMEOUT_MILLIS = 6000;
/** Longer than the server's default timeout of a search. */
const SEARCH_TIMEOUT_MILLIS = 30_000;
const SNAPSHOT_FAILURE_DISPLAY_MILLIS = 3_600_000;
const TEXT_TYPES = ["text", "search_as_you_type"];
const FIRST_BUCKET_NANOS = 2 ** 14;
const HIT_COUNT = 10;
const MAX_VALUE_LENGTH = 140;
const GOLDEN_ANGLE_DEGREES = 137.5;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatDecimal = (value) => value.toLocaleString("en", { maximumFractionDigits: 1 });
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

/** Returns the body of a successful response. With `body`, the request is a POST. */
async function fetchText(path, timeoutMillis, body) {
  const headers = { "Content-Type": "application/json" };
  const options = body ? { method: "POST", headers, body: JSON.stringify(body) } : {};
  const signal = AbortSignal.timeout(timeoutMillis);
  const response = await fetch(new URL(path, location.origin), { ...options, signal }).catch((error) => {
    throw signal.aborted ? new Error(`no answer to ${path} within ${timeoutMillis / 1000} s`) : error;
  });
  const text = await response.text();
  if (!response.ok) throw new Error(JSON.parse(text).error.reason);
  return text;
}

/** Parses `text` so that `JSON.stringify` writes each number as it was, even one that no double can hold. */
const parseWithRawNumbers = (text) =>
  JSON.parse(text, (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value));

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

/** Without `exact_count`, the count is the sum of the shards' last reports, which a red shard lacks. */
function formatDocumentCount(index) {
  if (index.exact_count) return `${formatCount(index.document_count)} documents`;
  const unavailableCount = index.shards.filter((shard) => shard.health === "red").length;
  return unavailableCount > 0
    ? `document count unknown, ${unavailableCount} of ${index.shards.length} shards unavailable`
    : `about ${formatCount(index.document_count)} documents`;
}

function createIndex(index, moves) {
  const indexMoves = moves.filter((move) => move.index === index.name);
  return createElement(
    "div",
    {},
    createElement("h3", {}, `${index.name}: ${formatDocumentCount(index)}`),
    ...index.generations.map((generation) => createGeneration(generation, indexMoves)),
    createTable(index.shards, {
      Shard: (shard) => colorByShard(createElement("span", { className: "shard" }, shard.id), Number(shard.id)),
      Health: (shard) => shard.health,
      Leader: (shard) => shard.leader ?? "none",
      Replicas: (shard) => shard.replicas.join(", "),
      Partitions: (shard) => shard.partition_count,
      Size: (shard) => (shard.health === "red" ? "–" : formatBytes(shard.size_bytes)),
    }),
  );
}

function renderUpgrade(upgrade) {
  getElement("upgrade-summary").textContent =
    `Feature version ${upgrade.feature_version}. ` + (upgrade.finalized ? "Finalized." : `Next: ${upgrade.next_step}.`);
  getElement("releases").replaceChildren(
    createTable(upgrade.nodes, { Node: (node) => node.name, Release: (node) => node.release ?? "unknown" }),
  );
}

function clearElements(...ids) {
  ids.forEach((id) => getElement(id).replaceChildren());
}

function formatNodeState(node) {
  if (node.drained) return node.reachable ? "drained" : "drained, stopped";
  return node.reachable ? node.state : "unreachable";
}

/** Describes the unfinished drains and replica copies, which are not among the partition moves. */
function describeReplicaChanges({ nodes, indices }) {
  const drains = nodes
    .filter((node) => node.state === "draining" && !node.drained)
    .map((node) => `Draining ${node.name}, replicas left: ${node.replica_count}`);
  const copies = indices.flatMap((index) =>
    index.shards.flatMap((shard) =>
      shard.joining_replicas.map((name) => `Copying shard ${shard.id} of ${index.name} to ${name}`),
    ),
  );
  return [...drains, ...copies];
}

/** The partition map from before the current rebalancing, or from when the page first saw that. */
let rebalancingStart;

const listSlotOwners = ({ indices }) =>
  indices.flatMap((index) =>
    index.generations.flatMap((generation) =>
      generation.shards_by_slot.map((shardId, slot) => [`${index.uuid} ${generation.number}-${slot}`, shardId]),
    ),
  );

/** A short move begins and ends between two polls, so progress is the change of the partition map. */
function describeRebalancing(cluster) {
  if (!cluster.rebalancing || !rebalancingStart) {
    rebalancingStart = { owners: new Map(listSlotOwners(cluster)), time: new Date().toLocaleTimeString("en-GB") };
  }
  if (!cluster.rebalancing) return [];
  const { owners, time } = rebalancingStart;
  const movedCount = listSlotOwners(cluster).filter(([slot, shardId]) => (owners.get(slot) ?? shardId) !== shardId).length;
  return [`Rebalancing: ${formatCount(movedCount)} partitions moved since ${time}, ${cluster.moves.length} moving now`];
}

function renderMoves(cluster) {
  const changes = [...describeRebalancing(cluster), ...describeReplicaChanges(cluster)];
  getElement("moves").replaceChildren(...changes.map((text) => createElement("p", {}, text)));
  if (changes.length > 0 && cluster.moves.length === 0) return;
  getElement("moves").append(
    createTable(cluster.moves, {
      Partition: (move) => `${move.index} ${move.generation}-${move.slot}`,
      Shards: (move) => `${move.source_shard} → ${move.target_shard}`,
      Phase: (move) => move.phase,
      Copied: (move) => `${formatBytes(move.copied_bytes)} of ${formatBytes(move.total_bytes)}`,
      "Time left": ({ estimated_remaining_millis: millis }) =>
        millis == null ? "unknown" : `${Math.ceil(millis / 1000)} s`,
    }),
  );
}

function renderCluster(cluster) {
  const reachableCount = cluster.nodes.filter((node) => node.reachable).length;
  const nodeCount = (reachableCount < cluster.nodes.length ? `${reachableCount} of ` : "") + cluster.nodes.length;
  getElement("summary").textContent =
    `${nodeCount} nodes, controller ${cluster.controller}` + (cluster.rebalancing ? ", rebalancing" : "");
  getElement("indices").replaceChildren(...cluster.indices.map((index) => createIndex(index, cluster.moves)));
  getElement("nodes").replaceChildren(
    createTable(cluster.nodes, {
      Node: (node) => node.name,
      Zone: (node) => node.zone,
      State: formatNodeState,
      Replicas: (node) => node.replica_count,
      Leaders: (node) => node.leader_count,
      // These are the figures of the node's shards, which an unreachable node does not keep up with.
      Documents: (node) => (node.reachable ? formatCount(node.document_count) : "–"),
      Size: (node) => (node.reachable ? formatBytes(node.size_bytes) : "–"),
    }),
  );
  renderMoves(cluster);
  getElement("snapshot-jobs").replaceChildren(
    createTable(cluster.snapshot_jobs, {
      Task: (job) => job.task,
      Snapshot: (job) => `${job.repository}:${job.snapshot}`,
      State: (job) => (job.failure ? createElement("span", { className: "failing" }, job.failure) : "in progress"),
    }),
  );
  renderIndexChoices(cluster.indices);
}

/** Keeps the list of indices, whose shards may serve searches without a controller. */
function clearCluster() {
  getElement("summary").textContent = "controller unknown";
  clearElements("indices", "nodes", "moves", "snapshot-jobs");
  isIndexListCurrent = false;
}

let isIndexListCurrent = false;

/** Leaves an unchanged list alone, because replacing it would close it under the user's pointer. */
function renderIndexChoices(indices) {
  isIndexListCurrent = true;
  const select = getElement("search-index");
  if (String([...select.options].map((option) => option.id)) === String(indices.map((index) => index.uuid))) return;
  const { id: selectedUuid, value: selectedName } = select.selectedOptions[0] ?? {};
  select.replaceChildren(
    ...indices.map(({ uuid, name }) => createElement("option", { id: uuid, value: name, selected: name === selectedName }, name)),
  );
  if (select.selectedOptions[0]?.id !== selectedUuid) {
    discardSearch(selectedName ? `Index ${selectedName} was deleted or replaced` : "");
  }
}

// A sample is one node's statistics at two successive polls: `{ current, previous }`.

const sumOver = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

/** Returns the increase per second of a counter, summed over the nodes. */
function computeRate(samples, getCounter) {
  return sumOver(samples, ({ current, previous }) => {
    const seconds = (current.process.uptime_millis - previous.process.uptime_millis) / 1000;
    return seconds > 0 ? Math.max(0, getCounter(current) - getCounter(previous)) / seconds : 0;
  });
}

/** Returns the upper bound of the bucket that holds the p99 of all nodes between two polls. */
function formatP99(samples, getHistogram) {
  const counts = [];
  for (const { current, previous } of samples) {
    getHistogram(current).buckets.forEach((count, bucket) => {
      counts[bucket] = (counts[bucket] ?? 0) + Math.max(0, count - getHistogram(previous).buckets[bucket]);
    });
  }
  let remainingCount = 0.99 * sumOver(counts, (count) => count);
  if (remainingCount <= 0) return "–";
  const bucket = counts.findIndex((count) => (remainingCount -= count) <= 0);
  return `≤ ${formatDecimal((FIRST_BUCKET_NANOS * 2 ** bucket) / 1e6)} ms`;
}

function createErrorRate(samples, getCounter) {
  const rate = computeRate(samples, getCounter);
  return createElement("span", { className: rate > 0 ? "failing" : "" }, formatDecimal(rate));
}

const countResponses = (stats, statusPrefix) =>
  sumOver(Object.entries(stats.responses_by_status), ([status, count]) => (status.startsWith(statusPrefix) ? count : 0));

function formatIndexingLag(samples) {
  const indexing = samples.map((sample) => sample.current.indexing);
  const seconds = Math.max(0, ...indexing.map((node) => node.lag_millis)) / 1000;
  return `${seconds.toFixed(1)} s${indexing.some((node) => node.paused) ? ", paused" : ""}`;
}

/** Each figure is a function of the samples of one node, or of all. */
const LOAD_FIGURES = {
  "simple searches/s": (samples) => formatCount(computeRate(samples, (stats) => stats.search.classes.simple.latency.count)),
  "simple p99": (samples) => formatP99(samples, (stats) => stats.search.classes.simple.latency),
  "expensive searches/s": (samples) =>
    formatCount(computeRate(samples, (stats) => stats.search.classes.expensive.latency.count)),
  "expensive p99": (samples) => formatP99(samples, (stats) => stats.search.classes.expensive.latency),
  "writes/s": (samples) => formatCount(computeRate(samples, (stats) => stats.writes.documents_by_result.acknowledged)),
  "write p99": (samples) => formatP99(samples, (stats) => stats.writes.latency),
  "429/s": (samples) => createErrorRate(samples, (stats) => countResponses(stats, "429")),
  "5xx/s": (samples) => createErrorRate(samples, (stats) => countResponses(stats, "5")),
  "failed writes/s": (samples) =>
    createErrorRate(samples, ({ writes }) => writes.documents_by_result.failed + writes.documents_by_result.busy),
  "busy cores": (samples) => formatDecimal(computeRate(samples, (stats) => stats.process.cpu_nanos / 1e9)),
  "buffered documents": (samples) => formatCount(sumOver(samples, ({ current }) => current.indexing.buffered_documents)),
  "indexing lag": formatIndexingLag,
};

function renderLoad(report, previousReport) {
  const samples = report.nodes
    .map((current) => ({ current, previous: previousReport.nodes.find(({ node }) => node === current.node) ?? current }))
    .sort((first, second) => first.current.node.localeCompare(second.current.node, "en", { numeric: true }));
  const figures = Object.entries(LOAD_FIGURES);
  const nodeCount = samples.length + report.silent_nodes.length;
  getElement("load-heading").textContent = `Load and errors on ${samples.length} of ${nodeCount} nodes`;
  getElement("load").replaceChildren(
    ...figures.map(([label, compute]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, compute(samples))),
    ),
  );
  getElement("node-load").replaceChildren(
    createTable(samples, {
      node: ({ current }) => (current.ready ? current.node : `${current.node} (not ready)`),
      ...Object.fromEntries(figures.map(([label, compute]) => [label, (sample) => compute([sample])])),
      "free disk": ({ current }) => formatBytes(current.disk.free_bytes),
    }),
  );
}

function renderHealth({ health, problems }) {
  Object.assign(getElement("health"), { className: `badge ${health}`, textContent: health });
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
}

let lastSnapshotFailureMillis = 0;

/** Nodes report when the failed job started, so a failure that the page sees happen counts from then. */
function listSnapshotProblems(report, previousReport) {
  const getStartMillis = ({ nodes }) => Math.max(0, ...nodes.map((node) => node.cluster.last_failed_snapshot_job_millis));
  const isNew = report.cluster.last_failed_snapshot_job_millis > previousReport.cluster.last_failed_snapshot_job_millis;
  lastSnapshotFailureMillis = Math.max(lastSnapshotFailureMillis, isNew ? Date.now() : getStartMillis(report));
  return Date.now() - lastSnapshotFailureMillis < SNAPSHOT_FAILURE_DISPLAY_MILLIS
    ? ["A snapshot, restore or deletion failed in the last hour; see Snapshot jobs or the nodes' logs"]
    : [];
}

function renderStatistics(report, previousReport) {
  const { health, problems } = report.cluster;
  renderHealth({ health, problems: [...problems, ...listSnapshotProblems(report, previousReport)] });
  renderLoad(report, previousReport);
}

function clearStatistics() {
  renderHealth({ health: "unknown", problems: [] });
  getElement("load-heading").textContent = "Load and errors";
  clearElements("load", "node-load");
}

function formatSource(source) {
  return Object.entries(source)
    .map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)])
    .map(([name, text]) => `${name}: ${text.length > MAX_VALUE_LENGTH ? `${text.slice(0, MAX_VALUE_LENGTH)}…` : text}`)
    .join(" · ");
}

/** Returns one query for each text field below `mapping`. */
function createTextQueries(mapping, text, prefix = "") {
  return Object.entries({ ...mapping.properties, ...mapping.fields }).flatMap(([name, field]) => {
    const path = prefix + name;
    const queries = createTextQueries(field, text, `${path}.`);
    if (TEXT_TYPES.includes(field.type) && field.index !== false) queries.push({ match: { [path]: text } });
    return field.type === "nested" ? queries.map((query) => ({ nested: { path, score_mode: "max", query } })) : queries;
  });
}

/** Returns the responses for `queries`, which it divides until each search is within the limit of clauses. */
async function searchInParts(indexPath, queries) {
  try {
    const body = { size: HIT_COUNT, query: { dis_max: { queries } } };
    const text = await fetchText(`${indexPath}/_search`, SEARCH_TIMEOUT_MILLIS, body);
    const { took, hits } = JSON.parse(text);
    return [{ took, total: hits.total, hits: parseWithRawNumbers(text).hits.hits }];
  } catch (error) {
    if (queries.length === 1 || !error.message.includes("clauses")) throw error;
    const middle = Math.ceil(queries.length / 2);
    return [
      ...(await searchInParts(indexPath, queries.slice(0, middle))),
      ...(await searchInParts(indexPath, queries.slice(middle))),
    ];
  }
}

const getScore = (hit) => Number(hit._score.rawJSON);

/** A document's score is that of its best field, so the best hits are among those of the parts. */
function mergeResponses(responses) {
  const sortedHits = responses.flatMap(({ hits }) => hits).sort((first, second) => getScore(second) - getScore(first));
  const hits = sortedHits.filter((hit, position) => sortedHits.findIndex(({ _id }) => _id === hit._id) === position);
  const matching = responses.filter(({ total }) => total.value > 0);
  const isExact = matching.every(
    ({ total, hits }) => total.relation === "eq" && (matching.length === 1 || total.value === hits.length),
  );
  const totalCount = Math.max(hits.length, ...matching.map(({ total }) => total.value));
  return { hits: hits.slice(0, HIT_COUNT), total: formatCount(totalCount) + (isExact ? "" : "+") };
}

/** Returns the summary of a search and the table of its hits. */
async function runSearch(index, text) {
  if (!index) {
    throw new Error(isIndexListCurrent ? "There is no index to search" : "The list of indices is unavailable");
  }
  const indexPath = `/${encodeURIComponent(index)}`;
  const [{ mappings }] = Object.values(JSON.parse(await fetchText(`${indexPath}/_mapping`, SEARCH_TIMEOUT_MILLIS)));
  const queries = text ? createTextQueries(mappings, text) : [{ match_all: {} }];
  if (queries.length === 0) throw new Error(`Index ${index} has no text field`);
  const responses = await searchInParts(indexPath, queries);
  const { hits, total } = mergeResponses(responses);
  return {
    summary: `${total} hits in ${index}, ${sumOver(responses, ({ took }) => took)} ms`,
    table: createTable(hits, {
      Id: (hit) => hit._id,
      Score: (hit) => getScore(hit).toFixed(2),
      Source: (hit) => formatSource(hit._source),
    }),
  };
}

function renderSearch({ summary, table = "" }) {
  getElement("search-summary").textContent = summary;
  getElement("hits").replaceChildren(table);
}

let latestSearchNumber = 0;

/** Removes the hits, and ignores the response of a running search. */
function discardSearch(summary) {
  latestSearchNumber++;
  renderSearch({ summary });
}

async function submitSearch(event) {
  event.preventDefault();
  const searchNumber = ++latestSearchNumber;
  renderSearch({ summary: "Searching…" });
  const result = await runSearch(getElement("search-index").value, getElement("search-text").value.trim()).catch(
    (error) => ({ summary: error.message }),
  );
  if (searchNumber === latestSearchNumber) renderSearch(result);
}

/** Calls `render` with each answer to `path` and the one before it. A failure is shown in `errorId`, and calls `clear`. */
async function pollForever(path, errorId, render, clear) {
  let previous;
  for (;;) {
    try {
      const current = JSON.parse(await fetchText(path, POLL_TIMEOUT_MILLIS));
      render(current, previous ?? current);
      previous = current;
      getElement(errorId).textContent = "";
    } catch (error) {
      getElement(errorId).textContent = `Not up to date: ${error.message}`;
      clear();
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

getElement("search-form").addEventListener("submit", submitSearch);
getElement("search-index").addEventListener("change", () => discardSearch(""));
// Separate loops, because only the second needs a controller.
pollForever("/_kavra/cluster/stats", "error", renderStatistics, clearStatistics);
pollForever("/_kavra/cluster", "map-error", renderCluster, clearCluster);
pollForever("/_kavra/upgrade", "upgrade-error", renderUpgrade, () => clearElements("upgrade-summary", "releases"));
