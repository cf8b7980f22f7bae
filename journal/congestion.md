# A late mesh signs less often
