"""Runs opensearch-py's high-level DSL against the server at KAVRA_URL."""
import os
import unittest
from datetime import datetime

from opensearchpy import (ConflictError, Date, Document, FacetedSearch, HistogramFacet, InnerDoc, Integer, Keyword, MultiSearch, Nested, Q,
                          RangeFacet, TermsFacet, Text, analyzer, connections, helpers)


class Variant(InnerDoc):
    color = Keyword()


class Listing(Document):
    title = Text(analyzer=analyzer('stemmed', tokenizer='standard', filter=['lowercase', 'snowball']))
    brand = Keyword()
    price = Integer()
    created = Date()
    variants = Nested(Variant)

    class Index:
        name = 'python-listings'


class ListingSearch(FacetedSearch):
    index = 'python-listings'
    doc_types = [Listing]
    fields = ['title']
    facets = {'brand': TermsFacet(field='brand'), 'step': HistogramFacet(field='price', interval=50),
              'price': RangeFacet(field='price', ranges=[('low', (None, 10)), ('high', (10, None))])}


class DslTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.client = connections.create_connection(hosts=[os.environ['KAVRA_URL']])
        Listing.init()
        listings = (Listing(meta={'id': number}, title='steel lamps' if number % 2 else 'oak desks', brand=f'brand{number % 5}', price=number,
                            created=datetime(2026, 1, 1 + number % 10), variants=[Variant(color='blue' if number % 4 else 'red')])
                    for number in range(100))
        helpers.bulk(cls.client, (listing.to_dict(include_meta=True) for listing in listings), refresh=True)

    def test_second_init_keeps_the_documents(self):
        Listing.init()
        self.assertEqual(Listing.search().count(), 100)

    def test_stale_save_conflicts_after_updates(self):
        Listing(meta={'id': 'new'}, price=1).save()
        stale = Listing.get('new')
        Listing.get('new').update(price=2)
        Listing.get('new').update(script='ctx._source.price += params.step', step=3)
        self.assertRaises(ConflictError, stale.save)
        self.assertEqual(Listing.get('new').price, 5)
        Listing.get('new').delete(refresh=True)
        self.assertEqual([listing and listing.price for listing in Listing.mget(['7', 'new'])], [7, None])

    def test_sorted_page_has_highlights(self):
        hits = Listing.search().query('match', title='desk').exclude('term', brand='brand3').sort('-price').highlight('title')[1:3].execute()
        self.assertEqual([(hit.price, hit.meta.highlight.title[0]) for hit in hits], [(94, 'oak <em>desks</em>'), (92, 'oak <em>desks</em>')])

    def test_multi_search_counts_matches(self):
        searches = (MultiSearch().add(Listing.search().query('nested', path='variants', query=Q('term', variants__color='red')))
                    .add(Listing.search().filter('range', created={'gte': datetime(2026, 1, 9)})))
        self.assertEqual([response.hits.total.value for response in searches.execute()], [25, 20])

    def test_scan_returns_each_document(self):
        self.assertEqual(sorted(hit.price for hit in Listing.search().params(size=7).scan()), list(range(100)))

    def test_facets_count_the_selection(self):
        response = ListingSearch('lamp', {'brand': 'brand1'}).execute()
        self.assertEqual(response.hits.total.value, 10)
        self.assertEqual([tuple(bucket) for bucket in response.facets.price], [('low', 1, False), ('high', 9, False)])

    def test_template_maps_a_new_index(self):
        Listing._index.as_template('python', 'python-archive-*').save()
        Listing(brand='acme').save(index='python-archive-1')
        mapping = self.client.indices.get_mapping(index='python-archive-1')['python-archive-1']['mappings']
        self.assertEqual(mapping['properties']['brand'], {'type': 'keyword'})


if __name__ == '__main__':
    unittest.main()
