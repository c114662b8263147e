// Runs Searchkit, unchanged, against the Icecat products in Kavra Search and in OpenSearch.
import assert from 'node:assert/strict';
import { createRequire } from 'node:module';
import { test } from 'node:test';

const Searchkit = createRequire(import.meta.url)('searchkit').default;
const texts = ['', 'sofa', ...JSON.parse(process.env.QUERY_TEXTS)];
const searchkits = [process.env.KAVRA_URLS.split(',')[0], process.env.OPENSEARCH_URL].map(
  (host) =>
    new Searchkit({
      connection: { host },
      search_settings: {
        search_attributes: [{ field: 'title', weight: 3 }, 'short_description'],
        result_attributes: ['title', 'price'],
        highlight_attributes: ['title'],
        facet_attributes: [
          'supplier',
          { attribute: 'colour', field: 'attr_t_product_colour', type: 'string' },
          { attribute: 'price', field: 'price', type: 'numeric' },
        ],
        sorting: { _by_price: [{ field: 'price', order: 'asc' }, { field: 'id', order: 'asc' }] },
      },
    }),
);

/** Returns the results of Kavra Search and of OpenSearch for one InstantSearch request. */
function searchBoth(request) {
  return Promise.all(
    searchkits.map(async (searchkit) => (await searchkit.handleInstantSearchRequests([request])).results[0]),
  );
}

test('a search has the hit count and facets of OpenSearch', async () => {
  for (const query of texts) {
    const params = { query, facets: ['*'], maxValuesPerFacet: 10000 };
    const [actual, expected] = await searchBoth({ indexName: 'icecat', params });
    for (const key of ['nbHits', 'facets', 'facets_stats']) {
      assert.deepEqual(actual[key], expected[key], `${key} of [${query}]`);
    }
  }
});

test('a refined and sorted page has the hits of OpenSearch', async () => {
  for (const query of texts) {
    const params = { query, page: 1, facetFilters: [['supplier:HP', 'supplier:Canon']], numericFilters: ['price>=1000'] };
    const [actual, expected] = await searchBoth({ indexName: 'icecat_by_price', params });
    assert.deepEqual(actual.hits.map((hit) => hit.objectID), expected.hits.map((hit) => hit.objectID), query);
  }
});

test('a hit highlights a word that is still being typed', async () => {
  const [actual] = await searchBoth({ indexName: 'icecat', params: { query: 'noteb' } });
  assert.match(actual.hits[0]._highlightResult.title.value, /<ais-highlight-0+>notebook/i);
});

test('a facet search has the values of OpenSearch', async () => {
  for (const facetQuery of ['h', 'can', 'tech']) {
    const params = { facetName: 'supplier', facetQuery };
    const [actual, expected] = await searchBoth({ indexName: 'icecat', type: 'facet', params });
    assert.notEqual(expected.facetHits.length, 0);
    assert.deepEqual(actual.facetHits, expected.facetHits);
  }
});
