import java.util.HashMap;
import org.apache.iceberg.connect.IcebergSinkTask;

/** Starts a task of Iceberg's sink, as a worker does before it polls. Each argument is KEY=VALUE. */
public class Connect {
    public static void main(String[] arguments) {
        var properties = new HashMap<String, String>();
        for (var argument : arguments) {
            properties.put(argument.split("=", 2)[0], argument.split("=", 2)[1]);
        }
        new IcebergSinkTask().start(properties);
        System.exit(0);
    }
}
