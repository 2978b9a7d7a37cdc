package dev.ledgerline.flink;

import dev.ledgerline.LakeOptions;
import java.util.HashMap;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.factories.CatalogFactory;

/** Serves {@code CREATE CATALOG lake WITH ('type' = 'ledgerline', 'uri' = '...')}. */
public final class LakeCatalogFactory implements CatalogFactory {
  @Override
  public String factoryIdentifier() {
    return "ledgerline";
  }

  @Override
  public Catalog createCatalog(Context context) {
    var options = new HashMap<>(context.getOptions());
    options.keySet().removeAll(Set.of("type", "property-version", "comment"));
    String uri = options.remove("uri");
    if (uri == null) {
      throw new ValidationException("a Ledgerline catalog needs the option 'uri'");
    }
    return new LakeCatalog(context.getName(), uri, LakeOptions.of(options));
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }
}
