// Runs every supported call through the official client. JavaScriptClientIT starts the cluster.
import assert from 'node:assert/strict';
import { appendFileSync } from 'node:fs';
import { after, before, test } from 'node:test';
import { Client } from '@opensearch-project/opensearch';

const client = new Client({ node: process.env.KAVRA_URL, compression: 'gzip', suggestCompression: true });
// JavaScriptClientIT compares this log with the server's routes.
client.on('response', (_, { meta, statusCode }) => {
  const { method, path } = meta.request.params;
  appendFileSync(process.env.RESPONSE_LOG, `${method} ${path} ${statusCode}\n`);
});
const index = 'listings';
const listings = [
  { id: '0', title: 'Red running shoes', brand: 'acme', price: 59.99, stock: 3, added: '2026-01-05', variants: [{ size: 38 }, { size: 40 }] },
  { id: '1', title: 'Blue running jacket', brand: 'acme', price: 120, stock: 0, added: '2026-02-05' },
  { id: '2', title: 'Café sofa', brand: 'brio', price: 80.5, stock: 7, rank: 2 },
];

const search = async (body) => (await client.search({ index, body })).body;
const listIds = (response) => response.hits.hits.map((hit) => hit._id);

before(async () => {
  const analysis = {
    filter: { names: { type: 'synonym', synonyms: ['sofa, couch'] }, stems: { type: 'stemmer', language: 'english' } },
    analyzer: { shop: { tokenizer: 'standard', filter: ['lowercase', 'asciifolding', 'names', 'stop', 'stems'] } },
  };
  const properties = {
    title: { type: 'text', analyzer: 'shop', fields: { raw: { type: 'keyword' } } },
    brand: { type: 'keyword' },
    price: { type: 'scaled_float', scaling_factor: 100 },
    rank: { type: 'rank_feature' },
    variants: { type: 'nested' },
  };
  await client.indices.create({ index, body: { settings: { analysis }, mappings: { properties } } });
  const summary = await client.helpers.bulk({
    datasource: listings,
    onDocument: (listing) => ({ index: { _index: index, _id: listing.id } }),
    refresh: 'wait_for',
  });
  assert.equal(summary.successful, listings.length);
});

after(() => client.close());

test('manages templates', async () => {
  const { indices, cluster, cat } = client;
  const [name, index] = ['offers', 'offers-1'];
  const mappings = { properties: { price: { type: 'double' } } };
  await cluster.putComponentTemplate({ name, body: { template: { mappings } } });
  await indices.putIndexTemplate({ name, body: { index_patterns: ['offers-*'], composed_of: [name], template: { aliases: { offers: {} } } } });
  await indices.putTemplate({ name, body: { index_patterns: ['legacy-*'], order: 3 } });
  await indices.create({ index });

  assert.equal((await cluster.existsComponentTemplate({ name })).body, true);
  assert.equal((await indices.existsIndexTemplate({ name })).body, true);
  assert.equal((await indices.existsTemplate({ name })).body, true);
  assert.deepEqual((await cluster.getComponentTemplate({ name })).body.component_templates[0].component_template, { template: { mappings } });
  assert.deepEqual((await indices.getIndexTemplate({ name })).body.index_templates[0].index_template.composed_of, [name]);
  assert.equal((await indices.getTemplate({ name })).body[name].order, 3);
  assert.equal((await cat.aliases({ name, format: 'json' })).body[0].index, index);
  assert.match((await cat.health({ format: 'json' })).body[0].status, /green|yellow/);
  assert.deepEqual((await cluster.state({ metric: 'metadata', index })).body.metadata.indices[index].mappings._doc, mappings);
  assert.equal((await indices.flush({ index })).body._shards.failed, 0);
  assert.equal((await indices.forcemerge({ index })).body._shards.failed, 0);

  await indices.create({ index: 'unmapped' });
  assert.equal((await indices.close({ index: 'unmapped' })).body.indices.unmapped.closed, false);
  assert.equal((await indices.open({ index: 'unmapped' })).body.acknowledged, true);
  await indices.delete({ index: 'unmapped' });

  await indices.delete({ index });
  await indices.deleteTemplate({ name });
  await indices.deleteIndexTemplate({ name });
  await cluster.deleteComponentTemplate({ name });
});

test('manages search pipelines', async () => {
  const id = 'fusion';
  const body = { phase_results_processors: [{ 'normalization-processor': { normalization: { technique: 'l2' } } }] };
  await client.searchPipeline.put({ id, body });

  assert.deepEqual((await client.searchPipeline.get({ id })).body, { [id]: body });
  assert.equal((await client.searchPipeline.delete({ id })).body.acknowledged, true);
});

test('describes the cluster', async () => {
  assert.equal((await client.ping()).body, true);
  assert.equal((await client.indices.existsIndexTemplate({ name: 'absent' })).body, false);
  assert.match((await client.info()).body.version.number, /^3\./);
  const health = await client.cluster.health({ wait_for_status: 'yellow', wait_for_nodes: '>=1', wait_for_no_relocating_shards: true });
  assert.equal((await client.cat.nodes({ format: 'json' })).body.length, health.body.number_of_nodes);
  assert.equal(Object.keys((await client.nodes.info({ node_id: '_all', metric: 'http' })).body.nodes).length, health.body.number_of_nodes);
  assert.match((await client.cat.indices({ index, v: true, h: 'index,docs.count' })).body, /^index +docs.count\nlistings +3\n$/);
  assert.equal((await client.cat.shards({ index, format: 'json', s: 'prirep' })).body[0].prirep, 'p');
});

test('finds what exists', async () => {
  await client.indices.putAlias({ index, name: 'catalogue' });
  assert.equal((await client.indices.exists({ index })).body, true);
  assert.equal((await client.indices.existsAlias({ name: 'catalogue' })).body, true);
  assert.equal((await client.exists({ index, id: '0' })).body, true);
  assert.equal((await client.existsSource({ index, id: '0' })).body, true);
  assert.equal((await client.existsSource({ index, id: 'absent' })).body, false);
});

test('blocks writes', async () => {
  const request = { index: 'blocked', body: { stock: 1 }, refresh: true };
  await client.index(request);
  assert.deepEqual((await client.indices.addBlock({ index: 'blocked', block: 'write' })).body.indices, [{ name: 'blocked', blocked: true }]);
  await assert.rejects(client.index(request), { statusCode: 403 });
  await client.indices.putSettings({ index: 'blocked', body: { 'index.blocks.write': false } });
  await client.index(request);
  assert.equal((await client.indices.stats({ index: 'blocked' })).body._all.primaries.docs.count, 2);
});

test('manages indices and aliases', async () => {
  const { indices } = client;
  await indices.create({ index: 'blue', body: { aliases: { live: {} } } });
  await indices.create({ index: 'green' });
  await indices.putMapping({ index: 'green', body: { properties: { sold: { type: 'boolean' } } } });
  await indices.putSettings({ index: 'green', body: { index: { refresh_interval: '5s' } } });
  const actions = [{ remove: { index: 'blue', alias: 'live' } }, { add: { index: 'green', alias: 'live' } }];
  await indices.updateAliases({ body: { actions } });
  await indices.putAlias({ index: 'green', name: 'spare' });
  await indices.deleteAlias({ index: 'green', name: 'spare' });

  assert.deepEqual((await indices.getAlias({ name: 'live' })).body, { green: { aliases: { live: {} } } });
  assert.equal((await indices.existsAlias({ name: 'spare' })).body, false);
  assert.equal((await indices.getMapping({ index: 'live' })).body.green.mappings.properties.sold.type, 'boolean');
  assert.equal((await indices.getSettings({ index: 'green' })).body.green.settings.index.refresh_interval, '5s');
  assert.deepEqual((await indices.get({ index: 'blue' })).body.blue.aliases, {});
  assert.equal((await indices.refresh({ index: 'green' })).body._shards.failed, 0);
  await indices.delete({ index: ['blue', 'green', 'absent'], ignore_unavailable: true });
  assert.equal((await indices.exists({ index: 'blue' })).body, false);
  const analysis = await indices.analyze({ index, body: { analyzer: 'shop', text: 'The Cafés' } });
  assert.deepEqual(analysis.body.tokens.map((token) => token.token), ['cafe']);
});

test('writes and reads documents', async () => {
  const address = { index: 'documents', id: 'a/b c+é"\\\n' };
  const created = (await client.create({ ...address, body: { price: 1.5, size: { width: 2 } } })).body;
  assert.equal(created._id, address.id);
  const condition = { if_seq_no: created._seq_no, if_primary_term: created._primary_term };
  await client.update({ ...address, ...condition, body: { doc: { price: 19.99, size: { height: 3 } } } });
  await assert.rejects(client.index({ ...address, ...condition, body: {} }), { statusCode: 409 });
  assert.deepEqual((await client.get(address)).body._source, { price: 19.99, size: { width: 2, height: 3 } });
  assert.deepEqual((await client.getSource({ ...address, _source_excludes: 'size' })).body, { price: 19.99 });
  assert.equal((await client.update({ ...address, body: { doc: { price: 19.99 } } })).body.result, 'noop');
  assert.equal((await client.delete(address)).body.result, 'deleted');
  assert.equal((await client.exists(address)).body, false);
  assert.equal((await client.update({ ...address, body: { doc: {}, upsert: { price: 2 } } })).body.result, 'created');
  assert.equal((await client.index({ ...address, version: 40, version_type: 'external', body: {} })).body._version, 40);

  const generatedId = (await client.index({ index: 'documents', body: { price: 3 } })).body._id;
  const documents = (await client.mget({ index: 'documents', body: { ids: [generatedId, 'absent'] } })).body.docs;
  assert.deepEqual(documents.map((document) => document.found), [true, false]);
  const bulk = await client.bulk({
    index: 'documents',
    body: [
      { create: { _id: generatedId } }, {},
      { update: { _id: 'new' } }, { doc: { price: 4 }, doc_as_upsert: true },
      { delete: { _id: 'new' } },
    ],
  });
  assert.deepEqual(bulk.body.items.map((item) => Object.values(item)[0].status), [409, 201, 200]);
});

const acme = { term: { brand: 'acme' } };
const size40 = { path: 'variants', query: { term: { 'variants.size': 40 } } };
const inStock = { range: { stock: { gt: 0 } } };
for (const [query, expectedIds] of [
  [acme, ['0', '1']],
  [{ range: { added: { gte: '2026-02-01||/M' } } }, ['1']],
  [{ match_all: {} }, ['0', '1', '2']],
  [{ match: { title: 'couches couch' } }, ['2']],
  [{ match: { title: { query: 'jakcet', fuzziness: 'AUTO' } } }, ['1']],
  [{ multi_match: { query: 'run shoe', fields: ['title^2', 'brand'], operator: 'and' } }, ['0']],
  [{ match_phrase: { title: 'running shoes' } }, ['0']],
  [{ match_phrase_prefix: { title: 'running ja' } }, ['1']],
  [{ terms: { stock: [0, 7] } }, ['1', '2']],
  [{ exists: { field: 'added' } }, ['0', '1']],
  [{ ids: { values: ['1', '9'] } }, ['1']],
  [{ prefix: { 'title.raw': 'Red' } }, ['0']],
  [{ wildcard: { brand: '*r?o' } }, ['2']],
  [{ bool: { should: [acme, inStock], minimum_should_match: 2 } }, ['0']],
  [{ match_none: {} }, []],
  [{ match_bool_prefix: { title: 'red ja' } }, ['0', '1']],
  [{ simple_query_string: { query: 'running + blue', fields: ['title'] } }, ['1']],
  [{ query_string: { query: 'brand:acme AND stock:>0' } }, ['0']],
  [{ fuzzy: { brand: 'biro' } }, ['2']],
  [{ regexp: { brand: 'b.*o' } }, ['2']],
  [{ nested: size40 }, ['0']],
  [{ boosting: { positive: acme, negative: inStock, negative_boost: 0.5 } }, ['0', '1']],
  [{ rank_feature: { field: 'rank' } }, ['2']],
  [{ constant_score: { filter: acme } }, ['0', '1']],
  [{ dis_max: { queries: [acme, inStock] } }, ['0', '1', '2']],
  [{ function_score: { query: acme, functions: [{ field_value_factor: { field: 'stock' }, weight: 2 }] } }, ['0', '1']],
]) {
  test(`runs ${JSON.stringify(query)}`, async () => {
    assert.deepEqual(listIds(await search({ query })).sort(), expectedIds);
    assert.equal((await client.count({ index, body: { query } })).body.count, expectedIds.length);
  });
}

test('pages, sorts and highlights', async () => {
  const first = (await client.search({ index, sort: 'price:desc', size: 1, _source: 'brand', version: true })).body;
  assert.deepEqual(first.hits.hits, [
    { _index: index, _id: '1', _version: 1, _score: null, _source: { brand: 'acme' }, sort: [120] },
  ]);
  assert.deepEqual(listIds(await search({ sort: { price: 'desc' }, search_after: first.hits.hits[0].sort })), ['2', '0']);
  assert.deepEqual(listIds(await search({ sort: ['stock'], from: 2, track_total_hits: false })), ['2']);
  const highlighted = await search({ query: { match: { title: 'shoe' } }, highlight: { fields: { title: {} } } });
  assert.deepEqual(highlighted.hits.hits[0].highlight, { title: ['Red running <em>shoes</em>'] });
});

test('aggregates, before the post filter', async () => {
  const metrics = ['min', 'max', 'sum', 'avg', 'value_count'];
  const { hits, aggregations } = await search({
    post_filter: { term: { brand: 'brio' } },
    aggs: {
      brands: { terms: { field: 'brand' }, aggs: { stock: { stats: { field: 'stock' } } } },
      bands: { range: { field: 'price', ranges: [{ to: 100 }, { from: 100 }] } },
      steps: { histogram: { field: 'stock', interval: 5 } },
      acme: { filter: acme, aggs: Object.fromEntries(metrics.map((name) => [name, { [name]: { field: 'stock' } }])) },
    },
  });
  assert.deepEqual(hits.total, { value: 1, relation: 'eq' });
  assert.deepEqual(aggregations.brands.buckets[0], { key: 'acme', doc_count: 2, stock: { count: 2, min: 0, max: 3, avg: 1.5, sum: 3 } });
  assert.deepEqual(aggregations.bands.buckets[1], { key: '100.0-*', from: 100, doc_count: 1 });
  assert.deepEqual(aggregations.steps.buckets, [{ key: 0, doc_count: 2 }, { key: 5, doc_count: 1 }]);
  assert.deepEqual(metrics.map((name) => aggregations.acme[name].value), [0, 3, 3, 1.5, 2]);
});

test('aggregates dates, filters, variants and hits', async () => {
  const { aggregations } = await search({
    query: acme,
    aggs: {
      months: { date_histogram: { field: 'added', calendar_interval: 'month', format: 'yyyy-MM' } },
      availability: { filters: { filters: { inStock } } },
      all: { global: {}, aggs: { brands: { cardinality: { field: 'brand' } } } },
      variants: { nested: { path: 'variants' }, aggs: { listings: { reverse_nested: {} } } },
      stock: { extended_stats: { field: 'stock' } },
      cheapest: { top_hits: { size: 1, sort: ['price'] } },
    },
  });
  assert.deepEqual(aggregations.months.buckets.map((bucket) => bucket.key_as_string), ['2026-01', '2026-02']);
  assert.deepEqual(aggregations.availability.buckets, { inStock: { doc_count: 1 } });
  assert.deepEqual(aggregations.all, { doc_count: 3, brands: { value: 2 } });
  assert.deepEqual(aggregations.variants, { doc_count: 2, listings: { doc_count: 1 } });
  assert.equal(aggregations.stock.std_deviation, 1.5);
  assert.deepEqual(listIds(aggregations.cheapest), ['0']);
});

test('collapses, rescores, suggests and explains', async () => {
  const collapsed = await search({ sort: ['price'], collapse: { field: 'brand', inner_hits: { name: 'group', sort: ['stock'] } } });
  assert.deepEqual(collapsed.hits.hits.map((hit) => listIds(hit.inner_hits.group)), [['1', '0'], ['2']]);
  const nested = await search({ query: { nested: { ...size40, inner_hits: {} } }, docvalue_fields: ['stock'] });
  assert.deepEqual(nested.hits.hits[0].inner_hits.variants.hits.hits.map((hit) => hit._source), [{ size: 40 }]);
  assert.deepEqual(nested.hits.hits[0].fields, { stock: [3] });
  const query = { function_score: { field_value_factor: { field: 'stock' } } };
  assert.deepEqual((await search({ rescore: { query: { rescore_query: query } } })).hits.hits.map((hit) => hit._score), [8, 4, 1]);
  assert.equal((await client.explain({ index, id: '2', body: { query } })).body.explanation.value, 7);
  const { suggest } = await search({ suggest: { text: 'blue jackat', words: { term: { field: 'title' } }, phrases: { phrase: { field: 'title' } } } });
  assert.deepEqual([suggest.words[1].options[0].text, suggest.phrases[0].options[0].text], ['jacket', 'blue jacket']);
});

test('runs several searches, of which one fails', async () => {
  const { responses } = (await client.msearch({ body: [{ index }, { query: acme }, { index: 'absent' }, {}] })).body;
  assert.deepEqual(responses.map((response) => response.status), [200, 404]);
  assert.equal(responses[0].hits.total.value, 2);
});

test('copies an index with the scroll and bulk helpers, and deletes by query', async () => {
  const datasource = client.helpers.scrollDocuments({ index, size: 2, body: { query: { exists: { field: 'id' } } } });
  await client.helpers.bulk({ datasource, onDocument: (listing) => ({ index: { _index: 'copy', _id: listing.id } }), refresh: 'wait_for' });
  assert.equal((await client.deleteByQuery({ index: 'copy', refresh: true, body: { query: acme } })).body.deleted, 2);
  assert.deepEqual(listIds((await client.search({ index: 'copy' })).body), ['2']);
});

test('pages through a point in time, and lists and deletes it', async () => {
  const id = (await client.createPit({ index, keep_alive: '1m' })).body.pit_id;
  const body = { pit: { id, keep_alive: '1m' }, query: acme, size: 1, sort: ['price', '_shard_doc'] };
  const [first] = (await client.search({ body })).body.hits.hits;
  const [second] = (await client.search({ body: { ...body, search_after: first.sort } })).body.hits.hits;
  assert.deepEqual([first._source, second._source], listings.slice(0, 2));
  assert.equal((await client.getAllPits()).body.pits[0].pit_id, id);
  assert.deepEqual((await client.deletePit({ body: { pit_id: [id] } })).body.pits, [{ successful: true, pit_id: id }]);
  assert.deepEqual((await client.deleteAllPits()).body.pits, []);
});

test('searches with the search and msearch helpers', async () => {
  const body = { query: acme, sort: ['price'] };
  assert.deepEqual(await client.helpers.search({ index, body }), listings.slice(0, 2));
  const helper = client.helpers.msearch();
  const result = helper.search({ index }, body);
  helper.stop();
  assert.deepEqual((await result).documents, listings.slice(0, 2));
});

test('runs every action of the bulk helper, and both scroll helpers, with default options', async () => {
  const index = 'items';
  // 6 MB fill more than one request of the helper.
  const items = Array.from({ length: 1500 }, (_, number) => ({ number, text: 'description '.repeat(340) }));
  const getAddress = (item) => ({ _index: index, _id: String(item.number) });
  const runBulk = async (datasource, onDocument) => {
    const { successful, failed } = await client.helpers.bulk({ datasource, onDocument });
    assert.deepEqual({ successful, failed }, { successful: datasource.length, failed: 0 });
  };
  await runBulk(items, (item) => ({ [item.number % 2 ? 'index' : 'create']: getAddress(item) }));
  const updates = items.map(({ number }) => ({ number, text: 'updated' }));
  await runBulk(updates, (item) => [{ update: getAddress(item) }, {}]);
  await runBulk(updates.slice(505), (item) => ({ delete: getAddress(item) }));
  await client.indices.refresh({ index });

  const documents = [];
  for await (const document of client.helpers.scrollDocuments({ index })) documents.push(document);
  assert.deepEqual(documents.sort((a, b) => a.number - b.number), updates.slice(0, 505));
  const pageSizes = [];
  for await (const page of client.helpers.scrollSearch({ index })) pageSizes.push(page.documents.length);
  assert.deepEqual(pageSizes, [...Array(50).fill(10), 5]);
});

test('runs jobs as tasks', async () => {
  const { total } = (await client.reindex({ refresh: true, body: { source: { index }, dest: { index: 'copied' } } })).body;
  assert.equal(total, (await client.count({ index })).body.count);
  const startUpdate = async () =>
    (await client.updateByQuery({ index: 'copied', scroll_size: 1, requests_per_second: 0.01, wait_for_completion: false })).body.task;

  const firstTask = await startUpdate();
  assert.deepEqual(Object.keys((await client.tasks.list({ actions: '*byquery', group_by: 'parents' })).body.tasks), [firstTask]);
  await client.updateByQueryRethrottle({ task_id: firstTask, requests_per_second: -1 });
  assert.equal((await client.tasks.get({ task_id: firstTask, wait_for_completion: true })).body.response.updated, total);

  const secondTask = await startUpdate();
  await client.tasks.cancel({ task_id: secondTask, wait_for_completion: true });
  assert.equal((await client.tasks.get({ task_id: secondTask })).body.task.cancelled, true);
  await client.indices.delete({ index: 'copied' });
});

test('takes and restores a snapshot', async () => {
  const { snapshot } = client;
  const repository = 'main';
  const address = { repository, snapshot: 'first' };
  const listNames = async () => (await snapshot.get({ repository, snapshot: '_all' })).body.snapshots.map((entry) => entry.snapshot);
  const definition = { type: 'fs', settings: { location: 'javascript' } };
  await snapshot.createRepository({ repository, body: definition });
  assert.deepEqual((await snapshot.getRepository()).body, { main: definition });
  const { nodes } = (await snapshot.verifyRepository({ repository })).body;
  assert.equal(Object.keys(nodes).length, (await client.cluster.health()).body.number_of_nodes);

  assert.equal((await snapshot.create({ ...address, wait_for_completion: true, body: { indices: index } })).body.snapshot.state, 'SUCCESS');
  assert.deepEqual(await listNames(), ['first']);
  assert.equal((await snapshot.status(address)).body.snapshots[0].state, 'SUCCESS');
  const body = { rename_pattern: index, rename_replacement: 'restored', include_aliases: false };
  assert.deepEqual((await snapshot.restore({ ...address, wait_for_completion: true, body })).body.snapshot.indices, ['restored']);
  assert.deepEqual((await client.getSource({ index: 'restored', id: '0' })).body, listings[0]);

  await snapshot.delete(address);
  assert.deepEqual(await listNames(), []);
  await snapshot.deleteRepository({ repository });
  assert.deepEqual((await snapshot.getRepository()).body, {});
});
