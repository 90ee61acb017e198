package io.viewq.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.viewq.admin.ExitCode;
import io.viewq.admin.text.Json;
import io.viewq.protocol.Framing;
import io.viewq.protocol.wire.Enqueued;
import io.viewq.protocol.wire.NewTask;
import io.viewq.protocol.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as people save them are read as they were meant, or refused with the cause. */
class ImportReadingTest extends CommandTest {
  private static final String HEADER = "id,priority,lock,sku\n";
  private static final String ROWS = "o1,1,p1,a\no2,-9,,b\n";

  @TempDir private Path scratch;

  static Stream<Arguments> spellingsOfOneTable() {
    String semicolons = (HEADER + ROWS).replace(',', ';');
    return Stream.of(
        arguments(semicolons, List.of()),
        arguments("sep=;\r\n" + semicolons, List.of()),
        arguments((HEADER + ROWS).replace(',', '\t'), List.of()),
        arguments("|id|priority|lock|sku|\n|o1|1|p1|a|\n|o2|-9||b|", List.of()),
        arguments("Orders,,,\nMonday,dock 3,,\n,,,\n" + HEADER + ROWS, List.of()),
        arguments("\uFEFF\"Orders,\nMonday\";;;\r\n\r\n" + semicolons, List.of()),
        arguments("Orders\nRef,priority,lock,sku\n" + ROWS, List.of("--map=Ref=id")),
        arguments(HEADER + "o1,1E+00,p1,a\no2,\"-9,00E+00\",,b", List.of()),
        arguments("ID#,Priority*,l\u043Eck\u00A0,sku\n" + ROWS + "\u00A0\n\u001A", List.of()),
        arguments(HEADER + "=\"o1\", \"1,00\", \"p1\", \"a\"\no2,−9,\u200B,b", List.of()),
        arguments(
            HEADER + "o1\u2060,1,p1\u00A0,a\nID,Priority,Lock,SKU\no\u00AD2,-9,\\N,b", List.of()),
        arguments("Monday; dock 3\n\n" + HEADER + ROWS, List.of("--header-line=3")),
        arguments(ROWS, List.of("--columns=id,priority,lock,sku")),
        arguments("a,b,c,d\n" + ROWS, List.of("--header-line=1", "--columns=id,priority,lock,sku")),
        arguments(HEADER + "o1,1,p1,a\no2,-9,free,b", List.of("--none=free")),
        arguments(
            ",Order ID,Rank,Pallet,sku,Zone\n0,o1,1,p1,a,Cold\n1,o2,-9,,b,Dry",
            List.of(
                "--map=order id=id",
                "--map=Rank=priority",
                "--map=4=lock",
                "--ignore=1",
                "--ignore=Zone")));
  }

  @ParameterizedTest
  @MethodSource
  void spellingsOfOneTable(String table, List<String> options) throws IOException {
    assertThat(sent(table, options.toArray(String[]::new)))
        .extracting(ImportReadingTest::describe)
        .containsExactly("o1 1 p1 {\"sku\":\"a\"}", "o2 -9  {\"sku\":\"b\"}");
  }

  @Test
  void theNamesOfLiteralLinesAreNeitherMendedNorRefused() throws IOException {
    List<String> names = List.of("N/A", "NULL", "P 1 ", "p1", "P1", "TBD", "01-Mar", "7", "007");
    StringBuilder lines = new StringBuilder();
    for (String name : names) {
      lines.append(
          "{\"id\":\"%1$s\",\"lock\":\"%1$s\",\"tag\":\"%1$s\",\"literal\":true,\"payload\":1}\n"
              .formatted(name));
    }

    List<NewTask> tasks = sent(lines.toString(), "--format=jsonl");

    assertThat(tasks).extracting(NewTask::getId).isEqualTo(names);
    assertThat(tasks).extracting(NewTask::getLock).isEqualTo(names);
    assertThat(tasks).extracting(NewTask::getTag).isEqualTo(names);
    assertRefused(check(lines.toString().repeat(2), "--format=jsonl"), "has the id 'N/A' too");
  }

  @Test
  void aCommaInAHeadingDoesNotHideTheSemicolons() throws IOException {
    assertThat(sent("id;priority;lock;Weight, kg\no1;1;p1;1,5\n"))
        .extracting(ImportReadingTest::describe)
        .containsExactly("o1 1 p1 {\"Weight, kg\":\"1,5\"}");
  }

  @Test
  void aKeptColumnGoesInThePayloadWhateverItsName() throws IOException {
    assertThat(sent("id,Zone,Door lock\no1,Freezer,NULL\n", "--keep=zone", "--keep=Door lock"))
        .extracting(ImportReadingTest::describe)
        .containsExactly("o1 0  {\"Zone\":\"Freezer\",\"Door lock\":\"NULL\"}");
  }

  @Test
  void aPlaceholderIsNoValue() throws IOException {
    String rows =
        Stream.of(
                "NULL", "null", "N/A", "n.a.", "N / A", "----", "(blank)", "NA", "\\N", "None",
                "NaN", "-", "—", "(null)", "<NA>")
            .map(none -> "%1$s,%1$s,%1$s,%1$s\n".formatted(none + "\u00A0"))
            .collect(joining());

    assertThat(sent("id,priority,lock,reply_to,sku\n" + rows.replace("\n", ",a\n")))
        .hasSize(15)
        .noneMatch(task -> task.hasLock() || task.hasReplyTo() || task.getPriority() != 0)
        .allMatch(task -> task.getId().matches("[0-9a-f]{24}-[0-9]+"));
  }

  @Test
  void jsonLinesMayHaveTheWholeNumbersOfADataFrame() throws IOException {
    String line = "{\"payload\": 1, \"priority\": -2.0, \"delay_ms\": 500.0}";

    NewTask task = sent(line, "--format=jsonl").getFirst();

    assertThat(task.getPriority()).isEqualTo(-2);
    assertThat(task.getDelayMs()).isEqualTo(500);
    assertRefused(check(line.replace("2.0", "2.5"), "--format=jsonl"), "Give a whole number");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "\"5\"|5",
        "\" 5 \"|5",
        "\"5.0\"|5",
        "5.000|5",
        "1e3|1000",
        "1.5E+03|1500",
        "\"1E+00\"|1",
        "\"\"|0",
        "\"NULL\"|0",
        "\"+5\"|5",
        "\"1 500\"|1500",
        "\"1'500\"|1500",
        "\"1,500.00\"|1500",
        "\"1.500,00\"|1500",
        "\"1,000,000\"|1000000",
        "\"1.000.000\"|1000000",
        "\"1500.000\"|1500"
      })
  void aWholeNumberIsReadInAnyFormThatHasOneMeaning(String written, long meant) throws IOException {
    String line = "{\"payload\": 1, \"priority\": %1$s, \"delay_ms\": %1$s}".formatted(written);

    NewTask task = sent(line, "--format=jsonl").getFirst();

    assertThat(List.of(task.getPriority(), task.getDelayMs())).containsOnly(meant);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.000", "1,500", "1,5", "1E-01", "1e999999999", "1,00,0", "5%", "(5)"})
  void aNumberThatIsNotSurelyWholeIsRefused(String written) {
    assertRefused(check("id;priority\no1;" + written), "line 2: `priority` is '" + written + "'");
  }

  @Test
  void jsonLinesHaveTheirNamesReadInTheSameWay() throws IOException {
    String lines =
        Stream.of("Kühl 1", "Ku\u0308hl\u00A01 ", "N/A", "", "NA", "می\u200Cخ")
            .map("{\"payload\": 1, \"lock\": \"%s\"}\n"::formatted)
            .collect(joining());

    assertThat(sent(lines, "--format=jsonl", "--literal=NA"))
        .extracting(NewTask::getLock)
        .containsExactly("Kühl 1", "Kühl 1", "", "", "NA", "می\u200Cخ");
  }

  @ParameterizedTest
  @CsvSource({
    "Order ID,id",
    "taskId,id",
    "order_no,id",
    "Shipment-ID,id",
    "UUID,id",
    "Priorty,priority",
    "Prio,priority",
    "Priorität,priority",
    "proirity level,priority",
    "Pallet Lock,lock",
    "lokc,lock",
    "LOCKNAME,lock",
    "lock_id,lock",
    "zone_id,zone",
    "Zones,zone",
    "zone name,zone",
    "Zona,zone",
    "Que,queue",
    "qeueu,queue",
    "QueueName,queue",
    "delay,delay_ms",
    "Delay (s),delay_ms",
    "reply queue,reply_to",
    "paylaod,payload",
    "Afer,after",
    "Aftr,after",
    "Atfer,after",
    "Afterr,after",
    "After task ID,after",
    "Predecessor ID,after",
    "Predecesor,after",
    "Depends on ID,after",
    "Dependencies,after",
    "Blocked by,after",
    "Prereq,after",
    "Pre-reqs,after",
    "Preceded by,after",
    "After Order No,after",
    "Requires,after",
    "Previous step,after",
    "Dependent on,after",
    "Tah,tag",
    "after_1,after",
    "Tags,tag",
    "Tga,tag",
    "Tagg,tag"
  })
  void aNearMissOfAFieldsNameIsRefused(String heading, String field) {
    assertRefused(
        headed(heading + ",sku\n1,a\n"), "line 1", "--map '%s=%s'".formatted(heading, field));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,sku,qty",
        "ID,SKU,Qty",
        "sku,id,qty",
        "zone,queue,sku,qty",
        "Date,ID,SKU,Qty",
        "Date,ID,SKU",
        "SKU,ID",
        "Ship Date;ID;Bin;Qty (kg)",
        "id,address1,address2",
        "Zone,Queue,Artikel,Menge"
      })
  void aHeaderWithoutRowsIsAnEmptyImport(String header) {
    assertThat(check(header + "\n").out()).contains("0 tasks were valid");
  }

  static Stream<Arguments> ambiguousTables() {
    return Stream.of(
        arguments("id,after,after_2\no1,,\no2,,\no3,o1,o2\n", "`after_2` looks like", "--keep"),
        arguments("sku;Weight, kg\na;1,5\n", "line 1 has both", "--delimiter"),
        arguments("\"id,lock\"\n\"o1,p1\"\n", "line 1: The header is one column", "--delimiter"),
        arguments("id,kg\n,(kg)\no1,2\n", "line 2: It looks like units", "--literal"),
        arguments("qty,sku\n1,a\n,Subtotal\n2,b\n", "line 3: It looks like a total", "--literal"),
        arguments(HEADER + ROWS + "Summe,3,x,y\n", "line 4: It looks like a total", "--literal"),
        arguments("id,lock\no1,p1\nlock,id\np2,o2\n", "line 3: It looks like another header", ""),
        arguments("id,zone\no1,Freezer\n", "never names --zone z", "--keep 'zone'"),
        arguments("id,Queue\no1,pack\n", "never names --queue q", "--map 'Queue="),
        arguments("id,Zone\no1,Freezer\no2,\no3,-\n", "never names --zone z", "--keep 'Zone'"),
        arguments(
            "id\titem\tn\no1\t\"Shelf\t1\no2\tNut\t2\no3\tPipe 3\"\t3\n",
            "line 2: A quote",
            "--quotes none"),
        arguments(
            "\"id\",\"item\",\"n\"\no1,\"Shelf,3\no2,Nut,4\no3,Pipe 3\",5\n",
            "line 2: A quote opens a cell that runs to line 4",
            "--quotes none"),
        arguments("\"id\"\t\"item\"\no1\t\"Shelf\no2\tPipe 3\"\n", "line 2: A quote", ""),
        arguments(
            "\"id\";\"item\"\n\"o1\";\"Nut\"\no2;\"Shelf\no3;Pipe 3\"\n", "line 3: A quote", ""),
        arguments("\"id\",\"item\"\n\"o1\",\"Shelf\no2,Nut\no3,Pipe 3\"\n", "line 2: A quote", ""),
        arguments("\"item\",\"lock\"\n\"Shelf,\nPipe 3\",\n", "line 2: A quote", ""),
        arguments("\"item\"\n\"Shelf\nPipe 3\"\n", "line 2: A quote", ""),
        arguments("id,item,lock\no1,\"Shelf\no2,Nut,p2\no3,size L\",p3\n", "line 2: A quote", ""),
        arguments("id,item,n\no1,\"Shelf,3\no2,\"\",4\no3,Pipe 3\",5\n", "line 2: A quote", ""),
        arguments("id,item\no1,\"\no2,\"\n", "line 2: A quote", "--quotes none"),
        arguments("id\titem\tn\no1\t\"Shelf\no2\tNut\t2\no3\tPipe 3\"\t3\n", "line 2: A quote", ""),
        arguments("id\tn\titem\no1\t1\t\"Shelf\no2\tPipe 3\"\n", "line 2: A quote", ""),
        arguments("id,item,n\no1,\"Shelf\no2,Pipe 3\",3\n", "line 2: A quote", ""),
        arguments("id, item, n\no1, \"Shelf\no2, Pipe 3\", 3\n", "line 2: A quote", ""),
        arguments("item,lock\n\"Shelf,\nPipe 3\",p2\n", "line 2: A quote", ""),
        arguments("sku\nS-1\nS-2\n\n2 rows selected.\n", "line 5: It looks like a total", ""),
        arguments(
            "sku,bin,qty\nS-1,A,4\nS-1,B,5\nS-1 Total,,9\nS-2,A,2\n",
            "line 4: It looks like a total",
            "--literal"),
        arguments(
            "sku,qty\nS-1,4\nS-1,5\nTotal S-1,9\nS-2,2\n",
            "line 4: It looks like a total",
            "--literal"),
        arguments(
            "id,sku,qty\no1,a,4\no2,b,7\n,,11\n", "line 4: It looks like a total", "--literal"),
        arguments(
            "sku;kg\na;600,25\nb;700,5\n;1.300,75\n", "line 4: It looks like a total", "--literal"),
        arguments(
            "sku,qty\na,1\nb,2\n\nc,4\nd,5\n,9\n", "line 7: It looks like a total", "--literal"),
        arguments(
            "id,item,lock,note\no1,Nut,p1,x\no2,Bolt,M8,p1,\n", "line 3: It has 5 cells", "Quote"),
        arguments("id,item,lock,note\no1,Bolt,M8,p1,\no2,Nut,p1,x\n", "line 2 has 5", "Quote"),
        arguments("id,kg,lock,note\no1,1,5,p1,\no2,2,25,p2,\n", "line 2: It has 5 cells", "Quote"),
        arguments("sku,qty,priority\nA,2,1,\nB,3,1,\n", "line 2: It has 4 cells", "--quotes csv"),
        arguments("id,item\no1,\"Shelf\no2,Rack\"\n", "line 2: A quote", "--quotes csv"),
        arguments("id,item\no1,\"Max\"\no2,\"Shelf\no3,Pipe 3\"\n", "line 3: A quote", ""),
        arguments("id,sku,qty\n71,S-1,4\n72,S-1,5\n2,S-1 Count,\n", "line 4: It looks like", ""),
        arguments("sku,bin,qty\nS-1,A,4\nS-1,B,5\nS-1,S-1 Total,9\n", "line 4: It looks like", ""),
        arguments("aisle,sku,qty\n2,S-1,5\n2,S-2,4\n2 Count,,2\n", "line 4: It looks like", ""),
        arguments("bin,group,qty\nA-17,A-17,5\nA-17,A-17 Total,5\n", "line 3: It looks like", ""),
        arguments(
            "sku,bin,qty\nS-1,A-1,5\n,,5\n", "line 3: It looks like a total", "--literal '5'"),
        arguments("sku,bin,qty\nS-1,A-1,5\nTotal qty,,5\n", "line 3: It looks like a total", ""),
        arguments("id,sku,eur\no1,S-1,2.5\n,,2.50\n", "line 3: It looks like a total", ""),
        arguments("id,Lock?\no1,Y\no2,N\n", "line 3: `lock` is 'N'", "--none 'N'"),
        arguments("id,lock,Lock\no1,a,b\n", "line 1: Columns 2 and 3", "--ignore"),
        arguments("ï»¿id,sku\no1,a\n", "line 1: It is not in the expected encoding", "--encoding"),
        arguments("id,lock\no1,TBD\n", "line 2: `lock` is 'TBD'", "--none 'TBD'"),
        arguments("id,lock\no1,0\no2,p1\no3,0\n", "line 2: `lock` is '0'", "--literal '0'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ROWS,
        "o1,NULL,lock\no2,1,key\n",
        "apple,red\npear,green\n",
        "Orders\nsku;qty\na;1\n",
        "Orders,March\nOrder ID,Locks\no1,p1\n",
        "id priority lock\no1 1 p1\n",
        "pick,pallet,north\nmove,crate,south\n",
        "Title,Picks\nsku,qty\nS-1,4\n",
        "move,bin,shelf\nload,box,dock\n",
        "cd613e30-d8f1-4adf,Blue widget\n1e2feb89-414c-443c,Bolt M8\n",
        "9f3a7c,order\nb2e411d,Bolt\n77ac,Nut\n",
        "kqzwmt,Washer\na3k9zz,Nut\n7hq2m1,Bolt\nzz8abc,Nut\n",
        "Blue widget,red\nBolt M8,blue\nTape 50mm,green\n",
        "apple,pallet\npear,pallet\n",
        "item,colour\nHinge,red\nBolt,blue\nLock,grey\n",
        "Dock,pick\nD4,pack\n",
        "move,item,north\nload,crate,south\n",
        "sku,qty\nS-1,4\n"
      })
  void aTableThatNamesNoIdMustBeToldItsHeader(String table) {
    assertRefused(
        check(table), "line 1 may be the header", "--map", "--header-line 1", "--columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Order,Goods\nid,sku\no1,a\n",
        "Bob,WA\nAl,ID\nCy,OR\n",
        "ID:,4711\nid,sku\no1,a\n",
        "Wave ID,ID\nlock,id,sku\np1,o1,a\n",
        "sku\nID\nS-1\n"
      })
  void aCellNamedIdDropsNoTaskAndMakesNoneOfTheHeader(String table) {
    assertRefused(check(table), "line 1 and line 2 could each be the header", "--header-line 2");
  }

  @Test
  void rowsWithoutAnIdNeedALabel() {
    String unlabelled = "import - --zone=z --queue=q --dry-run --format=";
    type("id,sku,qty\no1,S-1,4\n,S-2,12\nNULL,S-3,1\n");
    assertRefused(
        run((unlabelled + "csv").split(" ", -1)), "line 3: It has no `id`", "line 4:", "--label");
    type("sku,qty\nS-1,4\n");
    assertRefused(
        run((unlabelled + "csv --header-line=1").split(" ", -1)),
        "line 1: No column is named `id`",
        "--label");
    type("{\"payload\": 1}");
    assertRefused(run((unlabelled + "jsonl").split(" ", -1)), "line 1: It has no `id`", "--label");
  }

  /** An import that is run again after an upgrade relies on these. */
  @Test
  void madeUpIdsNeverChange() throws IOException {
    assertThat(sent("payload\n1\n2\n1\n"))
        .extracting(NewTask::getId)
        .containsExactly(
            "5f5bd2a7d2d0039ed110586c-1",
            "7b052bef1e7c036acc12921c-1",
            "5f5bd2a7d2d0039ed110586c-2");
  }

  @ParameterizedTest
  @MethodSource
  void ambiguousTables(String table, String cause, String option) {
    assertRefused(headed(table), cause, option);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "4e+12",
        "1.2E12",
        "4,00638E+12",
        "12.0",
        "1,234,567",
        "340123456789012000",
        "01-Mar",
        "Mar-01",
        "#N/A",
        "#REF!",
        "#DIV/0!",
        "Err:502",
        "####",
        "'p1'",
        "'007",
        "“p1”",
        "p\u0430llet",
        "ｐ１",
        "A–17",
        "K\uFFFDhl"
      })
  void aDamagedNameIsRefusedUnlessTrusted(String name) {
    for (String field : List.of("id", "lock")) {
      String table = "%s,sku\n\"%s\",a\n".formatted(field, name);
      assertRefused(headed(table), "line 2: `" + field + "`", "--trust-names");
      assertThat(headed(table, "--trust-names").exitCode()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "lock,p1,P1",
    "lock,dock-east,DOCK-EAST",
    "lock,cold-room-17,COLD-ROOM-17",
    "lock,Straße,STRASSE",
    "lock,Зона,ЗОНА",
    "lock,007,7",
    "lock,A-1,\u0410-1",
    "lock,bay 1,bay_1",
    "lock,a b,a  b",
    "id,o1,\u043E1",
    "zone,z,Z",
    "queue,q,Q"
  })
  void twoSpellingsOfANameAreRefusedUnlessTrusted(String field, String one, String other) {
    String table = "%s,sku\n%s,a\n%s,b\n".formatted(field, one, other);

    assertRefused(headed(table), "line 3: Its " + field, "on line 2", "--trust-names");
    assertThat(headed(table, "--trust-names").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sku,bin\nwidget,left\nbolt,right\n",
        "id,Ship after,Alter,Tax,Tab,Bag,Stage\no1,1,1,1,1,1,1\no2,1,1,1,1,1,1\n",
        "Artikel,Menge\nSchraube,3\nMutter,4\n",
        "block,dock,clock,stock,loc,done,valid,paid,Time zone,Product ID\n1,1,1,1,1,1,1,1,1,1\n1,1,1,1,1,1,1,1,1,1\n",
        "id,lock,Order ID\no1,p1,7\no2,p1,7\n",
        "id,2025,address1\no1,5,Main St 1\no2,6,Elm St 2\n",
        "id,sku\no1,lock\no2,queue\n",
        "id,\"a;b\",\"c|d\"\no1,x;y,z\no2,x,z\n",
        "id,lock\naB,0\nAb,p1\n",
        "id,lock\n340123456789012000,\u0410-17\n340123456789012017,Зона\n",
        "id,lock\n1E5,10.1.200.100\n#1001,MAR-01\n",
        "zone,lock\nz,p1\nNA,P1\n",
        "queue,sku\nempty,a\nq,b\n",
        "Auftrag,Platz\nA-1,B-2\nA-2,C-13\n",
        "id,priority,lock\no1,1,p1,\no2,2,p2,\n",
        "id,lock,note\no1,p1,\"Two\nlines, here\"\no2,p2,x\n",
        "sku,qty,lock\nColgate Total,4,p1\nNut,5,\n",
        "sku,qty,lock\nColgate Total,4,\nNut,5,p1\n",
        "sku,qty,lock\nNut,4,p1\nColgate Total,4,\n",
        "type,bin,lock\nPick,12-03,P1\nCycle count,12-04,\n",
        "id,lock,task,qty\n1001,A-17,Restock A-17,4\n1002,A-17,Count A-17,9\n",
        "task,bin,qty\nCount A-17,A-17,\nRestock A-17,A-17,4\n",
        "id,item\n1,Colgate\n2,Colgate Total\n",
        "id,item\n1,Colgate Total\n2,Colgate\n",
        "lock,qty\nP1,1\n,1\n",
        "sku,qty,note\n100234,1,fragile\n100234,1,\n",
        "id,item\no1,\"Nut, large\",\no2,\"Bolt, small\",\n",
        "\"id\",\"address\"\n\"1\",\"12 Main St\nLeeds,LS1\"\n\"2\",\"x\"\n",
        "id,address,qty,lock\n1,\"12 Main St,Flat 2\nLeeds,LS1 4AB\",2,P1\n2,x,1,P2\n",
        "pallet,robot\nP 17,Ada\nP 2 left,Bob\n",
        "order,customer\nbolts,Ada\nnuts,Bob\n",
        "id,address\no1,\"12 Main St\nSpringfield, IL\"\no2,x\n",
        "id,address,lock\no1,\"12 Main St,\nSpringfield, IL\",p1\no2,x,p2\n",
        "payload\n\"{\n\"\"a\"\": 1\n}\"\n2\n",
        "payload\n\"{\"\"id\"\": 1, \"\"lock\"\": 2}\"\n\"[1, 2]\"\n"
      })
  void anOrdinaryTableIsNotRefused(String table) {
    Outcome outcome = headed(table);

    assertThat(outcome.out()).as(outcome.err()).contains("2 tasks were valid");
  }

  @Test
  void aTableThatIsSaidToQuoteMayEndItsRowsWithADelimiter() throws IOException {
    assertThat(sent("id,qty,priority\no1,2,1,\n", "--quotes=csv"))
        .extracting(ImportReadingTest::describe)
        .containsExactly("o1 1  {\"qty\":\"2\"}");
  }

  @Test
  void theOptionForQuotesSettlesBothReadings() throws IOException {
    String table = "id\titem\no1\t\"Shelf\no2\tPipe 3\"\n";

    assertThat(sent(table, "--quotes=none"))
        .extracting(ImportReadingTest::describe)
        .containsExactly("o1 0  {\"item\":\"\\\"Shelf\"}", "o2 0  {\"item\":\"Pipe 3\\\"\"}");
    assertThat(check(table, "--quotes=csv").out()).contains("1 task was valid");
  }

  @Test
  void everyLineThatIsNoTaskIsCounted() {
    String table = "Monday\nDock 3\nid,sku,note\no1,a,\"x\ny\"\n\n,,\nid,sku,note\no2,b,z\n";

    assertThat(check(table, "--header-line=3").err())
        .contains(
            "above the header, passed over: 2, the first on line 1",
            "read as the header: 1, the first on line 3",
            "quoted cell: 1, the first on line 5",
            "Blank lines, passed over: 2, the first on line 6",
            "repeat the header, passed over: 1, the first on line 8");
  }

  @Test
  void aScanKeepsItsControlCharacters() throws IOException {
    String scans = "id,scan\no1, \u001D01😀\u001E\u0004 \no2,\"\u001D02\u001D\"\no3,03\u001A";

    assertThat(sent(scans))
        .extracting(
            task -> Json.MAPPER.readTree(task.getPayload().toStringUtf8()).path("scan").asString())
        .containsExactly("\u001D01😀\u001E\u0004", "\u001D02\u001D", "03");
  }

  @Test
  void numbersThatAddUpByChanceAreNoTotal() {
    assertThat(headed("id,lock\n1,p1\n2,p2\n3,\n").exitCode()).isZero();
    assertThat(headed("sku,qty,lock\n1001,1,p1\n1002,2,p2\n1003,3,\n").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock,sku,priority\nP-1,100234,0\nP-2,100871,0\n,100555,0\n",
        "lock,qty\nP-1,4\nP-2,5\n,12\n",
        "lock,priority\nP-1,0\nP-2,0\n,0\n",
        "lock,sku,qty\nP-1,100234,1\nP-2,100871,1\n,100555,2\n",
        "lock,sku,qty\nP-1,100234,1\nP-2,100234,1\n,100234,2\n",
        "type,qty,lock\nPick,1,P1\nPick,1,P2\nCycle count,2,\n",
        "id,item,lock\n1,Nut,P1\n2,Bolt,P2\n3,Colgate Total,\n",
        "lock,qty,priority\nP1,1,1\nP2,3,1\n,4,0\n",
        "item,qty,bin\nNut,3,12-04\nBolt,2,12-05\nColgate Total,5,12-08\n",
        "bin,lock\nBIN 1,P1\nBIN 2,P2\nBIN 3,\n"
      })
  void aRowWithoutALockIsNoTotal(String table) {
    Outcome outcome = headed(table);

    assertThat(outcome.out()).as(outcome.err()).contains("3 tasks were valid");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,200|300|1,500",
        "1.200|300|1.500",
        "1,200.50|1,000,000|1,001,200.50",
        "1 200,5|300|1\u00A0500,5",
        "$2.50|$3.00|$5.50",
        "-$2.50|($3.00)|$-5.50",
        "2,50 €|3,00 €|5,50 €",
        "CHF 1'200.00|CHF 5.00|CHF 1'205.00",
        "2 kg|3kg|5 kg",
        "10.33|10.33|20.67"
      })
  void aBareSumIsFoundHoweverItsNumbersAreWritten(String first, String second, String sum) {
    String table = "sku;value\nS-1;%s\nS-2;%s\n;%s\n".formatted(first, second, sum);

    assertRefused(headed(table), "line 4: It looks like a total");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "S-1 Result,,5,",
        "Total Result,,,",
        "S-1 Count,,2,",
        "Total qty,,5,",
        "Subtotal,2,5,3.5",
        "S-1,A Total,5,",
        ",2,5,1.75",
        "-,-,5,-"
      })
  void aTotalIsFoundAmongTheRows(String total) {
    String table = "sku,bin,qty,price\nS-1,A,2,1.5\nS-1,A,3,2\n%s\nS-2,B,4,1\n".formatted(total);

    assertRefused(headed(table), "line 4: It looks like a total", "1 row is bad");
  }

  @Test
  void aSubtotalIsFoundAboveItsRows() {
    String table = "sku,bin,qty\nS-1 Total,,5\nS-1,A,2\nS-1,B,3\n";

    assertRefused(headed(table), "Line 2 above it looks like a total", "--literal 'S-1 Total'");
    assertThat(headed(table, "--literal=S-1 Total").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {",12", ",7"})
  void aBareSumThatNoLongerAddsUpIsRefused(String total) {
    assertRefused(headed("sku,qty\nS-1,4\nS-2,5\n%s\n".formatted(total)), "line 4: It looks like");
  }

  @Test
  void aSumAmongTheRowsThatNoLongerAddsUpIsRefused() {
    assertRefused(headed("sku,qty\nS-1,4\nS-2,5\n,12\nS-3,1\n"), "line 4");
  }

  @Test
  void aRowThatQuotesEveryCellMayHaveOneOfManyLines() {
    String table = "\"id\",\"address\"\n\"o1\",\"Acme\nUnit 4,Park Road\nLeeds,UK\"\n";

    assertThat(check(table).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "lock", "reply_to"})
  void aDittoMarkIsNoName(String field) {
    String table = field + ",note\nsame,\"\"\"\"\n%s,same\n";

    assertRefused(headed(table.formatted("\"\"\"\"")), "line 3", "ditto mark");
    assertRefused(headed(table.formatted("〃")), "line 3", "ditto mark");
    assertThat(headed(table.formatted("p2")).exitCode()).isZero();
  }

  @Test
  void aShellsFooterAmongRowsOfOneColumnIsNoTask() {
    assertRefused(headed("sku\nS-1\n(1 row)\nsku\nS-2\n"), "line 3", "a total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sku,qty\nTotal,1\nShell,2\nBP,3\n", "note,qty\ncold,1\nwet,2\n,3\n"})
  void aTaskThatIsWrittenLikeATotalNeedsTheOption(String table) {
    assertRefused(headed(table), "looks like a total", "--no-totals");
    assertThat(headed(table, "--no-totals").out()).contains("3 tasks were valid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note,qty\nfragile,1\n,2\n",
        "note,qty\nfragile,1\n,1\nheavy,3\n",
        "note,qty\n,1\nfragile,1\n,7\n",
        "note,qty\nfragile,4\nheavy,5\n,3\n",
        "note,qty\n\"a\nb\",9\nc,1\nd,1\n,2\n",
        "note,qty\ncold,1\nwet,1\n,2\ncold,5\nwet,4\n,1\n",
        "qty,note\n4,fragile\n5,heavy\n3,\n",
        "sku,qty,note\n100234,1,cold\n100235,1,wet\n100236,1,\n",
        "sku,note,colour\nS-1,,\nS-2,fragile,\nS-3,,red\n",
        "id,note,colour\no1,,\no2,fragile,\n",
        "id,note\nsweep,\nmop,wet\n",
        "item,note\nHex bolt,\nNut,small\nM8,\n",
        "id,note,colour\no1,,\no2,,\n"
      })
  void emptyCellsAreOrdinary(String table) {
    Outcome outcome = headed(table);

    long rows = table.replace("a\nb", "").lines().count() - 1;
    assertThat(outcome.out()).as(outcome.err()).contains(rows + " tasks were valid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "qty,sku\n4,S-1\n5,S-2\n9,\n",
        "lock,qty,sku\np1,4,S-1\np2,5,S-2\n,9,\n",
        "note,sku,qty\ncold,S-1,4\n,S-2,5\n,,9\n",
        "id,qty\no1,4\no2,5\n,9\n",
        "sku,qty\nS-1,-4\nS-2,9\n,5\n",
        "sku,kg\nS-1,1.125\nS-2,1.375\n,2.5\n"
      })
  void aBareSumIsFoundInAnyColumn(String table) {
    assertRefused(headed(table), "line 4: It looks like a total", "--no-totals");
  }

  @Test
  void aShortFooterIsOneBadRow() {
    assertRefused(check("id,sku,qty\no1,A,1\nPage 1 of 1\n"), "It ends before", "1 row is bad");
  }

  @Test
  void theSubtotalOfOneRowHidesNoOther() {
    String table = "sku,qty\nS-1,40\n,40\nS-2,1\nS-2,2\n,3\nS-3,7\n,7\n,50\n";

    assertRefused(headed(table), "line 6: It looks like a total", "line 9:");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Al,ID,3\nBob,WA,4\nCy,OR,5\n",
        "ID,Boise\nWA,Seattle\n",
        "Ayu,id\nBob,en\n",
        "Al,ID,3\nBob,Passport,4\n",
        "Al,ID,Boise\nBob,Passport,Salem\nCy,Licence,Reno\n",
        "ID,Al,3\nPassport,Bob,4\n",
        "Al,ID,n/a\nBob,Driver's licence,4\n",
        "Al,ID,Boise\n",
        "Al,ID\n",
        "SKU-1,ID\n",
        "Return to vendor,ID\nRestock,Passport\n",
        "Check order,ID,Aisle 4\n",
        "Al,ID\nBob,W2\n",
        "Al,ID,Boise\nBob,W2,Salem\nCy,I9,Reno\n",
        "Al,ID,unknown\nBob,Wash,5\n",
        "Customer,ID\nSupplier,Passport\n",
        "ID\nPassport\nLicence\n",
        "id,Indonesian,manual.pdf\nfil,Filipino,manual.pdf\npt-BR,Portuguese,manual.pdf\n",
        "id,Indonesian\npt-BR,Portuguese\nzh-Hans,Chinese\n",
        "Lock,Tag,K-100\nHasp,Sign,K-101\nChain,Seal,K-102\n",
        "Lock,Tag,K-100\nM8,Sign,K-101\nM6,Seal,K-102\n",
        "Lock,Tag,4\nHasp,Sign,5\n",
        "Lock,Tag\nHasp,Sign\n"
      })
  void aFirstTaskWithTheCellIdIsNotLost(String table) {
    assertRefused(
        check(table), "line 1 may be the header or a task", "--header-line 1", "--columns");
    assertThat(headed(table).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ID,Item,Qty\n1,Nut,3\n2,Bolt,4\n",
        "Item,ID,Qty\nNut,A1,3\nBolt,A2,4\n",
        "ID,2024,2025\nAB,1,2\nA2,3,4\n",
        "ID,Lock,Item\nAA,p1,Nut\nAB,p2,Bolt\n",
        "id\nsweep\nmop\n",
        "id,note\nsweep,dry\nmop,wet\n",
        "Item,ID,Colour\nNut,A1,Red\nBolt,A2,Blue\n",
        "id,note\na,cold\nb,wet\n",
        "id,item\nfirst,Nut\nsecond,Bolt\n",
        "ID,Qty\nSweep,1\nMop,2\n",
        "ID,Lock\nSweep,Hall\nMop,Dock\n",
        "id,lock,note\nsweep,hall,dry\nmop,dock,wet\n",
        "id,fragile\no1,fragile\no2,\n",
        "id,address1,38,40\no1,A1,12,10\no2,B2,11,15\n",
        "Lock,Tag,Item\npallet-1,morning,Nut\npallet-2,morning,Bolt\n",
        "payload\n{}\n[]\n"
      })
  void anOrdinaryHeaderNeedsNoOption(String table) {
    Outcome outcome = check(table);

    assertThat(outcome.out()).as(outcome.err()).contains("2 tasks were valid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "|address|note|qty|\n|--|--|--|\n|Main St|cold|4|\n|Leeds|wet||\n",
        "| id | qty |\n|:-:|-:|\n| o1 | 4 |\n",
        " id | note\n-----+------\n o1 | cold+\n     | wet\n",
        "| id | qty |\n+----+-----+\n| o1 | 4   |\n",
        "│ id │ qty │\n├────┼─────┤\n│ o1 │ 4   │\n",
        "id,qty\n--,---\no1,4\n",
        "sku  qty\n---  ---\nS-1  4\n"
      })
  void aDrawnTableIsRefused(String table) {
    assertRefused(check(table), "line 2 is a drawn rule", "as CSV");
    assertRefused(headed(table), "line 2 is a drawn rule", "as CSV");
  }

  @Test
  void aSectionsHeadingOrAFooterIsNoTask() {
    String table = "id,sku,qty\nFreezer,,\no1,A,\n\nPrinted on Monday,,\n";

    assertRefused(check(table), "line 2: It fills only one cell", "line 5:", "2 rows are bad");
    assertThat(check(table, "--no-totals").out()).contains("3 tasks were valid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,sku,qty\nFreezer,,\no1,A,1\n",
        "id,sku,qty\nA17,,\no1,A,1\n",
        "id,sku\nFreezer,\no1,A\no2,B\n",
        "id,sku\nAisle 2,\n1001,A\n1002,\n",
        "id,sku,note\nFreezer,,\no1,A,\no2,,cold\n",
        "id,priority\nPage 1 of 1,\no1,1\n",
        "sku,qty\nFreezer,\nS-1,4\nS-2,5\n",
        "lock,item\nFreezer,\np1,Nut\n",
        "section,sku\nFreezer,\n,S-1\n,S-2\n"
      })
  void aHeadingIsNoTaskHoweverFewColumnsTheTasksFill(String table) {
    assertRefused(headed(table), "line 2: It fills only one cell", "--literal", "1 row is bad");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sku,qty\n\nS-1,5\n,5\n",
        "sku,qty\nS-1,4\nS-2,5\nSomme,9\n",
        "item,qty\nNut,4\nBolt,5\nOrder total,9\nWasher,1\n",
        "item,eur\nNut,0.1\nBolt,0.2\nWeek 3 total:,0.30\n",
        "id,sku,qty\no1,A,4\no2,B,5\nResult,,9\n"
      })
  void anExactSumIsNoTaskUnderAVagueLabelOrAtTheEnd(String table) {
    assertRefused(headed(table), "line 4: It looks like a total", "--literal", "1 row is bad");
  }

  @Test
  void locksComeFromSeveralColumnsOrFromAList() throws IOException {
    String table = "id,aisle,locks\no1,a7,p1\no2,NULL,\"[\"\"p2\"\", \"\"p3\"\"]\"\no3,,\n";

    assertThat(sent(table, "--map=aisle=locks"))
        .map(NewTask::getLocksList)
        .containsExactly(List.of("a7", "p1"), List.of("p2", "p3"), List.of());
  }

  @Test
  void eachOfARowsLocksIsCheckedAsALockIs() {
    String first = "{\"payload\": 1, \"locks\": [\"p1\", \"a7\"]}\n";

    assertRefused(
        check(first + first.replace("a7", "A7"), "--format=jsonl"), "'A7' looks like 'a7'");
    assertRefused(check(first.replace("a7", "TBD"), "--format=jsonl"), "all such rows would share");
    assertRefused(check(first.replace("a7", "p1"), "--format=jsonl"), "has 'p1' twice");
    assertRefused(check("id,locks\no1,p1;a7\n"), "may be one name or several");
    assertRefused(check("id,locks\no1,p1 a7\n"), "may be one name or several");
    assertRefused(check("id,lock\no1,\"[\"\"p1\"\"]\"\n"), "takes one name");
    assertRefused(check("id,lock,locks\no1,p1,a7\n"), "either `lock` or `locks`");
    assertRefused(check("id,aisle,lock\no1,a7,p1\n", "--map=aisle=lock"), "COLUMN=locks");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{p1}",
        "['p1']",
        "(p1)",
        "ARRAY[p1]",
        "c(p1)",
        "p1 + a7",
        "P1 AND A7",
        "\"p1\na7\"",
        "\u200B[p1]",
        "p1、a7",
        "\"p1,a7\""
      })
  void aListInAnotherNotationIsNotTakenForOneLock(String cell) throws IOException {
    for (String heading : List.of("lock", "locks")) {
      assertRefused(check("id,%s\no1,%s\n".formatted(heading, cell)), "may be one name or several");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\\\"p1\\\", \\\"a7\\\"]", "{p1,a7}", "p1,a7"})
  void norIsOneInTheLockOfAJsonLine(String lock) throws IOException {
    String line = "{\"id\": \"o1\", \"payload\": 1, \"lock\": \"" + lock + "\"%s}\n";

    assertRefused(check(line.formatted(""), "--format=jsonl"), "may be one name or several");
    assertThat(check(line.formatted(""), "--format=jsonl", "--trust-names").out())
        .contains("With a lock: 1");
    assertThat(check(line.formatted(", \"literal\": true"), "--format=jsonl").out())
        .contains("With a lock: 1");
  }

  @Test
  void anOptionSettlesThatSuchACellIsOneLockOrNone() throws IOException {
    assertThat(check("id,lock\no1,{p1}\n", "--trust-names").out()).contains("With a lock: 1");
    assertThat(check("id,locks\no1,{p1}\n", "--literal={p1}").out()).contains("With a lock: 1");
    assertThat(check("id,locks\no1,{}\no2,(null)\n", "--none={}").out()).contains("With a lock: 0");
    assertThat(check("id,lock\no1,Bay 3 (north)\n").out()).contains("With a lock: 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lock,aisle_lock",
        "Lock 2,lock",
        "locks,AisleLock",
        "lock,aislelock",
        "lock,Door lock"
      })
  void aSecondLocksColumnDoesNotGoIntoThePayload(String headings) throws IOException {
    assertRefused(check("id,%s\no1,p1,a7\n".formatted(headings)), "looks like a second lock");
  }

  @Test
  void norDoesASecondColumnWithAMappedLocksHeading() throws IOException {
    String table = "id,pallet,pallet\no1,p1,p2\n";

    assertRefused(check(table, "--map=pallet=locks"), "looks like a second lock");
    assertThat(check(table, "--map=2=locks", "--map=3=locks").out()).contains("With a lock: 1");
  }

  @ParameterizedTest
  @CsvSource({"pallet1,pallet2", "Pallet,Pallet 2", "pallet,pallet.1"})
  void norOneWhoseHeadingDiffersFromThatOnlyInANumber(String mapped, String other)
      throws IOException {
    String table = "id,%s,%s\no1,p1,p2\n".formatted(mapped, other);

    assertRefused(check(table, "--map=2=lock"), "looks like a second lock");
    assertThat(check(table, "--map=2=lock", "--keep=3").out()).contains("With a lock: 1");
  }

  @ParameterizedTest
  @CsvSource({"Parent,Parent", "Pick 1,Pick 2", "parent,parent.1"})
  void norDoesTheTwinOfAColumnThatIsMappedToAfter(String mapped, String other) throws IOException {
    String table = "id,%s,%s\no1,,\no2,,\no3,o1,o2\n".formatted(mapped, other);

    assertRefused(check(table, "--map=2=after"), "looks like a second `after`");
    assertThat(check(table, "--map=2=after", "--keep=3").out()).contains("Rows: 3");
  }

  @Test
  void aRowKeepsItsMadeUpIdHoweverItsPayloadIsSaved() throws IOException {
    String lines =
        """
        {"payload": {"b": 1, "a": "é"}}
        {"payload":{"a":"\\u00e9","b":1}}
        {"payload":{"a":"é","b":1},"lock":"p1"}
        """;

    List<String> ids = sent(lines, "--format=jsonl").stream().map(NewTask::getId).toList();

    assertThat(ids.get(1)).isEqualTo(ids.get(0).replace("-1", "-2"));
    assertThat(ids.get(2)).endsWith("-1").isNotEqualTo(ids.get(0));
  }

  @Test
  void badRowsAreListedInTheOrderOfTheirLines() {
    String table = "id,priority\no1,1\no1,2\n" + "o2,high\n".repeat(20);

    assertThat(check(table).err()).startsWith("line 3: Line 2 has the id");
  }

  @Test
  void locksThatCountFromZeroAreAllLocks() {
    String rows = IntStream.range(0, 20_000).mapToObj(i -> i % 9_000 + "\n").collect(joining());

    assertThat(headed("lock\n" + rows).out()).contains("With a lock: 20,000");
    assertRefused(headed("lock\n" + rows + "08999\n"), "line 20002", "on line 9001");
  }

  @Test
  void anOptionForAColumnThatIsNotThereIsRefused() {
    assertRefused(check(HEADER + ROWS, "--map=Palet=lock"), "No column is named `Palet`");
    assertRefused(check("{}", "--ignore=id", "--format=jsonl"), "only for --format csv");
  }

  @Test
  void theQueuesAndTheFieldsThatRowsHadAreCounted() {
    String table = "zone,id,priority,lock\ny,o1,0,p1\n,o2,,NULL\ny,,5,\n";
    String lines =
        """
        {"zone": "y", "id": "o1", "priority": 0, "lock": "p1", "payload": 1}
        {"id": "o2", "priority": null, "payload": 1}
        {"zone": "y", "priority": 5, "payload": 1}
        """;

    Outcome outcome = check(table, "--map=zone=zone");

    assertThat(outcome.err()).contains("NULL in `lock`, read as empty: 1");
    assertThat(outcome.out())
        .containsPattern("y +q +2\nz +q +1\n")
        .contains("Rows: 3. With an id: 2. With a priority: 2. With a lock: 1.");
    assertThat(Json.MAPPER.readTree(check(lines, "--format=jsonl", "--json").out()))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"valid": 3, "with_id": 2, "with_priority": 2, "with_lock": 1, "queues": [
                  {"zone": "y", "queue": "q", "tasks": 2}, {"zone": "z", "queue": "q", "tasks": 1}]}
                """));
  }

  private static void assertRefused(Outcome outcome, String... words) {
    assertThat(outcome.err()).contains(words);
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.number());
  }

  private static String describe(NewTask task) {
    return "%s %d %s %s"
        .formatted(
            task.getId(), task.getPriority(), task.getLock(), task.getPayload().toStringUtf8());
  }

  private List<NewTask> sent(String text, String... options) throws IOException {
    startNodes(1);
    ScriptedNode node = nodes.getFirst();
    node.map = node.map.toBuilder().setRevision(Framing.REVISION).build();
    node.reply = Reply.newBuilder().setEnqueued(Enqueued.getDefaultInstance()).build();
    String[] all =
        Stream.concat(Stream.of(options), Stream.of("--scratch=" + scratch)).toArray(String[]::new);
    Outcome outcome = load(text, "--nodes=127.0.0.1:" + node.port, all);
    assertThat(outcome.exitCode()).as(outcome.err()).isZero();
    return node.lastRequest.getWrite().getEnqueue().getTasksList();
  }

  private static Outcome check(String text, String... options) {
    return load(text, "--dry-run", options);
  }

  private static Outcome headed(String text, String... options) {
    return check(
        text,
        Stream.concat(Stream.of(options), Stream.of("--header-line=1")).toArray(String[]::new));
  }

  private static Outcome load(String text, String target, String... options) {
    List<String> args =
        new ArrayList<>(List.of("import", "-", "--zone=z", "--queue=q", "--label=l", target));
    args.addAll(List.of(options));
    if (!args.contains("--format=jsonl")) {
      args.add("--format=csv");
    }
    type(text);
    return run(args.toArray(String[]::new));
  }
}
