"""Writes xgboost.json.gz: small models on random data, and XGBoost's predictions for them."""
import gzip
import json
import pathlib

import numpy
import xgboost

random = numpy.random.default_rng(1)
rows = random.normal(size=(300, 5)).astype("float32").round(1)
labels = (rows[:, 0] * rows[:, 1] + rows[:, 2] + random.normal(size=300) > 0.3).astype(int)
rows[random.random(rows.shape) < 0.2] = numpy.nan
names = [f"f{index}" for index in range(5)]
cases = []


def add_case(objective, is_dump=False, **options):
    # The models list their features in another order than the feature set.
    matrix = xgboost.DMatrix(rows[:, ::-1], labels, feature_names=names[::-1], group=[30] * 10)
    model = xgboost.train({"objective": objective, "max_depth": 4, **options}, matrix, 6)
    dump = {"objective": objective, "splits": [json.loads(tree) for tree in model.get_dump(dump_format="json")]}
    cases.append({
        "name": f"{objective} {options} dump={is_dump}",
        "type": "model/xgboost+json" if is_dump else "model/xgboost+json+raw",
        "definition": json.dumps(dump) if is_dump else model.save_raw("json").decode(),
        "predictions": model.predict(matrix).tolist(),
    })


for name in ["rank:ndcg", "rank:pairwise", "rank:map", "reg:squarederror", "reg:logistic", "binary:logistic", "binary:logitraw"]:
    add_case(name)
add_case("reg:squarederror", max_depth=14)
add_case("reg:squarederror", tree_method="exact", gamma=0.5)
add_case("reg:squarederror", num_parallel_tree=2, subsample=0.7)
add_case("rank:ndcg", is_dump=True, base_score=0)
add_case("binary:logistic", is_dump=True, base_score=0.5)
columns = [[None if numpy.isnan(value) else value for value in column] for column in rows.T.tolist()]
fixture = json.dumps({"version": xgboost.__version__, "columns": columns, "cases": cases})
pathlib.Path(__file__).with_name("xgboost.json.gz").write_bytes(gzip.compress(fixture.encode(), mtime=0))
