package dev.weir.cli.job;

import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;

/**
 * Is defined again in a jar's class loader, because {@link DriverManager} lets only classes of that
 * loader deregister its drivers. It may therefore use no other class of the engine.
 */
public final class DriverDeregistration {
  private DriverDeregistration() {}

  public static void deregisterDrivers() throws SQLException {
    // A listing initializes this loader's version of each registered driver, which may register.
    var _ = DriverManager.getDrivers();
    for (Driver driver : Collections.list(DriverManager.getDrivers())) {
      if (DriverDeregistration.class.getClassLoader().equals(driver.getClass().getClassLoader()))
        DriverManager.deregisterDriver(driver);
    }
  }
}
