package io.viewq.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

final class IndependenceTest {
  /** Otherwise a checker could share a bug with what it checks. */
  @Test
  void theLabKnowsNothingOfTheStateMachine() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.viewq.rows..", "io.viewq.state..", "io.viewq.service..")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.viewq.lab"));
  }
}
