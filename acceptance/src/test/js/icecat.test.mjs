// Compares Kavra Search with OpenSearch on the Icecat products, through the official client.
// IcecatIT imports the products into both and passes the query texts.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { Client } from '@opensearch-project/opensearch';

const index = 'icecat';
const texts = JSON.parse(process.env.QUERY_TEXTS);
const kavraNodes = process.env.KAVRA_URLS.split(',').map((node) => new Client({ node }));
const openSearch = new Client({ node: process.env.OPENSEARCH_URL });

const MAX_SCORE_DEVIATION = 0.001;
const CHANGES_PER_QUERY = 10;
const BACKGROUND_BATCH_SIZE = 100;

after(() => Promise.all([...kavraNodes, openSearch].map((client) => client.close())));

const createQuery = (text, operator) => ({
  multi_match: { query: text, fields: ['title^3', 'supplier.text^2', 'short_description'], operator },
});

async function searchHits(client, body) {
  return (await client.search({ index, body: { track_total_hits: true, _source: ['price'], ...body } })).body.hits;
}

/** Streams price changes to `ids` until `signal` aborts, and returns the last price of each. */
async function streamPriceChanges(ids, signal) {
  const prices = new Map();
  let changeCount = 0;
  while (!signal.aborted) {
    const body = [];
    for (let item = 0; item < BACKGROUND_BATCH_SIZE; item++, changeCount++) {
      const id = ids[changeCount % ids.length];
      prices.set(id, 100 + ((changeCount * 7919) % 50_000));
      body.push({ update: { _id: id } }, { doc: { price: prices.get(id) } });
    }
    assert.equal((await kavraNodes[0].bulk({ index, body })).body.errors, false);
  }
  return { prices, changeCount };
}

/** Changes a price through one node, and finds the product by that price through the next. */
async function checkPriceChange(query, id, price) {
  await kavraNodes[price % kavraNodes.length].update({ index, id, body: { doc: { price } } });
  const hits = await searchHits(kavraNodes[(price + 1) % kavraNodes.length], {
    query: { bool: { must: query, filter: { range: { price: { gte: price } } } } },
  });
  assert.deepEqual(hits.hits.map((hit) => [hit._id, hit._source.price]), [[id, price]]);
}

test('hit counts and scores equal those of OpenSearch while prices change', async (context) => {
  const cases = [];
  for (const query of texts.flatMap((text) => [createQuery(text, 'or'), createQuery(text, 'and')])) {
    cases.push({ query, expected: await searchHits(openSearch, { query }) });
  }
  const probedIds = new Set(cases.flatMap(({ expected }) => expected.hits.map((hit) => hit._id)));
  const otherIds = (await searchHits(openSearch, { size: 10_000 })).hits.map((hit) => hit._id).filter((id) => !probedIds.has(id));
  const streamControl = new AbortController();
  const stream = streamPriceChanges(otherIds, streamControl.signal);

  const probedPrices = new Map();
  let probePrice = 10_000_000; // Above every real price, so a range from it has one hit.
  let maxDeviation = 0;
  try {
    for (const [caseIndex, { query, expected }] of cases.entries()) {
      const actual = await searchHits(kavraNodes[caseIndex % kavraNodes.length], { query });
      assert.deepEqual(actual.total, expected.total, JSON.stringify(query));
      expected.hits.forEach((hit, rank) => {
        maxDeviation = Math.max(maxDeviation, Math.abs(actual.hits[rank]._score / hit._score - 1));
      });
      for (const hit of expected.hits.slice(0, CHANGES_PER_QUERY)) {
        probedPrices.set(hit._id, ++probePrice);
        await checkPriceChange(query, hit._id, probePrice);
      }
    }
  } finally {
    streamControl.abort();
  }
  const { prices, changeCount } = await stream;
  context.diagnostic(`${cases.length} searches with equal hit counts; largest relative score difference ${maxDeviation}`);
  context.diagnostic(`${probePrice - 10_000_000} price changes seen by the next search, beside ${changeCount} in bulk`);
  assert.ok(maxDeviation <= MAX_SCORE_DEVIATION, `scores differ by ${maxDeviation}`);

  const finalChanges = [...prices, ...probedPrices].flatMap(([id, price]) => [{ update: { _id: id } }, { doc: { price } }]);
  assert.equal((await openSearch.bulk({ index, body: finalChanges, refresh: true })).body.errors, false);
  for (const { query } of cases) {
    const body = { query, post_filter: { range: { price: { lt: 20_000 } } }, sort: [{ price: 'desc' }, 'id'] };
    assert.deepEqual(await searchHits(kavraNodes.at(-1), body), await searchHits(openSearch, body));
  }
});
