# Checking 0.4.0 under faults

Topic: Checking and measuring

