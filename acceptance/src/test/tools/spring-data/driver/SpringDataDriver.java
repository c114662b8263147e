package driver;

import java.time.*;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.stream.*;
import org.springframework.boot.*;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.domain.*;
import org.springframework.data.elasticsearch.annotations.*;
import org.springframework.data.elasticsearch.core.*;
import org.springframework.data.elasticsearch.core.index.*;
import org.springframework.data.elasticsearch.core.mapping.IndexCoordinates;
import org.springframework.data.elasticsearch.core.query.Criteria;
import org.springframework.data.elasticsearch.core.query.CriteriaQuery;
import org.springframework.data.elasticsearch.core.query.DeleteQuery;
import org.springframework.data.elasticsearch.core.query.SeqNoPrimaryTerm;
import org.springframework.data.elasticsearch.core.query.UpdateQuery;
import org.springframework.data.elasticsearch.repository.ElasticsearchRepository;
import org.springframework.data.elasticsearch.repository.config.EnableElasticsearchRepositories;

@SpringBootApplication(
    excludeName =
        "org.springframework.boot.data.elasticsearch.autoconfigure.DataElasticsearchAutoConfiguration")
@EnableElasticsearchRepositories(considerNestedRepositories = true)
public class SpringDataDriver {
  public record Variant(@Field(type = FieldType.Keyword) String color) {}

  @Document(indexName = "spring-listings")
  public record Listing(
      @Id String id,
      @MultiField(
              mainField = @Field(type = FieldType.Text),
              otherFields = @InnerField(suffix = "raw", type = FieldType.Keyword))
          String title,
      @Field(type = FieldType.Keyword) String brand,
      @Field(type = FieldType.Integer) Integer price,
      @Field(type = FieldType.Boolean) Boolean available,
      @Field(type = FieldType.Date) Instant created,
      @Field(type = FieldType.Date, format = DateFormat.date) LocalDate day,
      @Field(type = FieldType.Nested) List<Variant> variants) {}

  @Document(indexName = "spring-locked")
  public record Locked(@Id String id, String title, SeqNoPrimaryTerm sequence) {}

  @Document(indexName = "spring-versioned")
  public record Versioned(@Id String id, String title, @Version Long version) {}

  @Document(indexName = "spring-aliased", aliases = @Alias("spring-alias"))
  public record Aliased(@Id String id) {}

  public interface Listings extends ElasticsearchRepository<Listing, String> {
    List<Listing> findByBrand(String brand);

    Page<Listing> findByTitle(String title, Pageable pageable);

    List<Listing> findByPriceBetween(int minimum, int maximum);

    List<Listing> findByBrandAndPriceLessThanOrderByPriceDesc(String brand, int price);

    List<Listing> findByTitleContaining(String text);

    List<Listing> findByTitleStartingWith(String text);

    List<Listing> findByBrandIn(List<String> brands);

    List<Listing> findByBrandNot(String brand);

    List<Listing> findByAvailableTrue();

    List<Listing> findByCreatedAfter(Instant instant);

    List<Listing> findByVariantsColor(String color);

    Stream<Listing> streamByBrand(String brand);

    long countByBrand(String brand);

    boolean existsByBrand(String brand);

    long deleteByBrand(String brand);

    @Highlight(fields = @HighlightField(name = "title"))
    SearchHits<Listing> searchByTitle(String title, Pageable pageable);

    @Query("{\"match\":{\"title\":\"?0\"}}")
    Page<Listing> matchTitle(String title, Pageable pageable);
  }

  static int failureCount;

  static void checkResult(String name, Object expected, Callable<Object> operation) {
    Object actual;
    try {
      actual = operation.call();
    } catch (Throwable exception) {
      Throwable cause = exception;
      while (cause.getCause() != null) cause = cause.getCause();
      actual =
          expected instanceof Class<?> type && type.isInstance(exception)
              ? expected
              : exception.getClass().getSimpleName() + ": " + cause;
    }
    boolean passed = String.valueOf(expected).equals(String.valueOf(actual));
    if (!passed) failureCount++;
    System.out.println(
        passed
            ? "PASS " + name
            : ("FAIL " + name + " expected=" + expected + " actual=" + actual).replace('\n', ' '));
  }

  static Listing createListing(int number) {
    return new Listing(
        "" + number,
        (number % 2 == 0 ? "Oak desk " : "Steel lamp ") + number,
        "brand" + number % 5,
        number,
        number % 4 == 0,
        Instant.ofEpochSecond(1700000000L + number),
        LocalDate.of(2026, 1, 1),
        List.of(new Variant(number % 3 == 0 ? "red" : "blue")));
  }

  static UpdateQuery.Builder buildUpdate(String id, int price) {
    return UpdateQuery.builder(id)
        .withDocument(
            org.springframework.data.elasticsearch.core.document.Document.from(
                Map.of("price", price)));
  }

  public static void main(String[] arguments) {
    var context = SpringApplication.run(SpringDataDriver.class, arguments);
    var repository = context.getBean(Listings.class);
    var operations = context.getBean(ElasticsearchOperations.class);
    System.out.println("TEMPLATE " + operations.getClass());
    var index = IndexCoordinates.of("spring-listings");
    var indexOperations = operations.indexOps(Listing.class);
    checkResult("index creation", true, indexOperations::exists);
    checkResult(
        "save, findById",
        createListing(0),
        () -> repository.findById(repository.save(createListing(0)).id()).get());
    checkResult(
        "saveAll",
        true,
        () ->
            repository.saveAll(
                    IntStream.range(0, 1500).mapToObj(SpringDataDriver::createListing).toList())
                != null);
    checkResult("count", 1500, repository::count);
    checkResult(
        "existsById", true, () -> repository.existsById("7") && !repository.existsById("missing"));
    checkResult(
        "findAllById",
        List.of("1", "2"),
        () ->
            StreamSupport.stream(
                    repository.findAllById(List.of("1", "2", "missing")).spliterator(), false)
                .map(Listing::id)
                .sorted()
                .toList());
    checkResult(
        "findAll",
        1500,
        () -> StreamSupport.stream(repository.findAll().spliterator(), false).count());
    checkResult(
        "paging",
        1458,
        () ->
            repository
                .findByTitle("oak desk", PageRequest.of(2, 10, Sort.by("price").descending()))
                .getContent()
                .get(0)
                .price());
    checkResult("findByBrand", 300, () -> repository.findByBrand("brand1").size());
    checkResult("Between", 11, () -> repository.findByPriceBetween(10, 20).size());
    checkResult(
        "And, OrderBy",
        96,
        () -> repository.findByBrandAndPriceLessThanOrderByPriceDesc("brand1", 100).get(0).price());
    checkResult("Containing", 750, () -> repository.findByTitleContaining("tee").size());
    checkResult("StartingWith", 750, () -> repository.findByTitleStartingWith("Oa").size());
    checkResult("In", 600, () -> repository.findByBrandIn(List.of("brand1", "brand2")).size());
    checkResult("Not", 1200, () -> repository.findByBrandNot("brand1").size());
    checkResult("True", 375, () -> repository.findByAvailableTrue().size());
    checkResult(
        "After",
        100,
        () -> repository.findByCreatedAfter(Instant.ofEpochSecond(1700001400L)).size());
    checkResult("nested", 500, () -> repository.findByVariantsColor("red").size());
    checkResult(
        "Stream",
        300,
        () -> {
          try (var stream = repository.streamByBrand("brand2")) {
            return stream.count();
          }
        });
    checkResult("countBy", 300, () -> repository.countByBrand("brand2"));
    checkResult("existsBy", true, () -> repository.existsByBrand("brand2"));
    checkResult(
        "@Highlight",
        List.of("Oak desk <em>42</em>"),
        () ->
            repository
                .searchByTitle("42", PageRequest.of(0, 1))
                .getSearchHit(0)
                .getHighlightField("title"));
    checkResult(
        "@Query",
        750,
        () -> repository.matchTitle("lamp", PageRequest.of(0, 5)).getTotalElements());
    checkResult(
        "multiSearch",
        300,
        () ->
            operations
                .multiSearch(
                    List.of(new CriteriaQuery(new Criteria("brand").is("brand1"))), Listing.class)
                .get(0)
                .getTotalHits());
    checkResult(
        "update",
        9999,
        () -> {
          operations.update(buildUpdate("5", 9999).build(), index);
          return repository.findById("5").get().price();
        });
    checkResult(
        "bulkUpdate",
        8888,
        () -> {
          operations.bulkUpdate(List.of(buildUpdate("5", 8888).build()), index);
          return repository.findById("5").get().price();
        });
    checkResult(
        "deleteById",
        false,
        () -> {
          repository.deleteById("5");
          return repository.findById("5").isPresent();
        });
    checkResult("deleteByBrand", 300, () -> repository.deleteByBrand("brand3"));
    checkResult(
        "deleteAllById",
        false,
        () -> {
          repository.deleteAllById(List.of("10", "15"));
          return repository.findById("10").isPresent();
        });
    checkResult(
        "delete(DeleteQuery)",
        300,
        () ->
            operations
                .delete(
                    DeleteQuery.builder(new CriteriaQuery(new Criteria("brand").is("brand4")))
                        .build(),
                    Listing.class)
                .getDeleted());
    checkResult(
        "deleteAll",
        false,
        () -> {
          indexOperations.refresh();
          repository.deleteAll();
          return repository.findById("1").isPresent();
        });
    checkResult("getMapping", true, () -> indexOperations.getMapping().containsKey("properties"));
    checkResult(
        "getSettings",
        "1",
        () -> indexOperations.getSettings().flatten().get("index.number_of_shards"));
    checkResult("getInformation", 1, () -> indexOperations.getInformation().size());
    checkResult(
        "alias action",
        true,
        () ->
            indexOperations.alias(
                new AliasActions(
                    new AliasAction.Add(
                        AliasActionParameters.builder()
                            .withIndices("spring-listings")
                            .withAliases("spring-live")
                            .build()))));
    for (Class<?> type : List.of(Locked.class, Versioned.class, Aliased.class))
      checkResult(
          "createWithMapping " + type.getSimpleName(),
          true,
          () -> operations.indexOps(type).createWithMapping());
    checkResult(
        "stale SeqNoPrimaryTerm",
        org.springframework.dao.OptimisticLockingFailureException.class,
        () -> {
          operations.save(new Locked("1", "a", null));
          Locked stored = operations.get("1", Locked.class);
          operations.save(stored);
          return operations.save(stored);
        });
    checkResult(
        "stale @Version",
        org.springframework.data.elasticsearch.VersionConflictException.class,
        () -> {
          operations.save(new Versioned("1", "a", 5L));
          return operations.save(new Versioned("1", "b", 4L));
        });
    for (Class<?> type : List.of(Listing.class, Locked.class, Versioned.class, Aliased.class))
      operations.indexOps(type).delete();
    System.exit(failureCount == 0 ? 0 : 1);
  }
}
