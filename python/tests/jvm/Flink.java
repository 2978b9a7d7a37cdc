import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;

/** Runs a file of SQL in an embedded Flink, as its SQL client would. Further arguments are KEY=VALUE. */
public class Flink {
    public static void main(String[] arguments) throws Exception {
        var settings = new Configuration();
        for (int i = 1; i < arguments.length; i++) {
            settings.setString(arguments[i].split("=", 2)[0], arguments[i].split("=", 2)[1]);
        }
        var flink = TableEnvironment.create(settings);
        var script = Files.readString(Path.of(arguments[0])).replaceAll("(?m)^--.*", "");
        for (var statement : script.strip().split(";\\n(?!\\s+INSERT|END)")) {
            if (statement.strip().startsWith("SET ")) {
                flink.getConfig().set(statement.split("'")[1], statement.split("'")[3]);
            } else {
                flink.executeSql(statement).await();
            }
        }
    }
}
